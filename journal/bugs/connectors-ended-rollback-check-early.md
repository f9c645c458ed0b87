# The npm till and the C example acted without a rollback check

- **Found by:** A model tester who wrote none of the product (`npm_till_releases_after_failed_position_check`,
  `npm_till_with_backup_of_release_0_4_releases_again`, `c_terminal_without_secret_file_prints_again`), and by comparing them with the Rust consumer.
- **Symptom:** Restored state released payments again in each of these cases.

| case | cause | fix |
|---|---|---|
| Every gateway answers 408, 429 or 5xx, or nothing | Both continued without an answer, and the C example took 408 for a gateway of 0.4.0 | Payments and acceptances wait for a reply or a permanent refusal. Each gateway gets three attempts |
| One URL refuses its token | That counted as an answer | It does not. After only permanent refusals, the check waits 5 s for the other gateways |
| A load balancer | Only one backend has the position | A start sends it 32 times to each URL that replies, on new connections |
| The backup is of 0.4.0, and has no secret | Both created one, and ignored `has_other_consumer` | npm parks what was final before its start, and the example exits. The secret counts as unchecked until a gateway has answered, also across restarts |
| The followed gateway is down at the next start | The example sent positions only to that one | It sends them to all, in the background |
| An invoice is cancelled in an outage | npm never repeated a failed round, and published no change from before its check | `followLane` publishes until a gateway has the latest counter |

- **Cost:** 31 more requests per URL at a start: four round trips in npm, and up to 5 s in the example, which then continues them in the background. An upgraded
  till whose lane has another consumer parks the payments of its downtime once. `tilbury_check_position`, which no release has, got a parameter.
- **Tests:** `till-rollback.test.js`, of which each case but the controls failed before. `scripts/check-c-library`: "repeats its rollback check", which failed
  before, "finds the backend" and "has no secret".
- **Relayer:** It stores nothing.
