# Which bugs of the Rust clients the connectors share

npm, the C example and the relayer have their own I/O, so each fix of a Rust client is tried on them. The table has the bugs since 0.4.0 whose own file does
not say. "Read" means that the code was compared, and no test was written. The relayer has none of these: it keeps no position, sends no Tilbury transaction,
draws no conclusion from a denial, and compares every gateway in each step.

| bugs in `bugs/` | npm | C | shown by |
|---|---|---|---|
| `holes-in-published-positions`, `load-balancer-hid-rollback`, `refused-token-ended-rollback-check`, `rollback-forgot-a-cancellation` | [had them](bugs/connectors-ended-rollback-check-early.md) | had them | `till-rollback.test.js`, `check-c-library` |
| `clones-behind-edges-both-paid`, and the clones of the previous row | [had it](bugs/npm-till-copies-both-release.md) | has it | `till-rollback.test.js`; C read |
| `second-till-releases-same-payment`, `replaced-consumer-restarted` | has them | has them | `known_issue_two_npm_tills...`; C read |
| `recovered-consumer-skips-payments` | [had it](bugs/recovered-npm-till-skips-payments.md) | has it, unless the operator sets the position | `till-fork.test.js`; C read |
| `pruned-fork-payment-hid-a-later-one` | had it | as above | `till-fork.test.js` |
| `terminal-compared-no-gateways`, `client-moves-to-a-distant-fork` | [had them](bugs/connectors-missed-forks.md) | had them | `verifier.test.js`, `check-forks.js` |
| `unfreed-hold-was-reported-open` | [the payer had it](bugs/npm-payer-reports-expired-hold-as-held.md) | no | `holder_proof_shows_no_holder_after_the_expiry` |
| `suspended-pump-took-ended-hold-as-open`, `ended-hold-is-reported-held` | no: a placement needs a block after the call | [after a restart](bugs/restarted-c-terminal-accepts-earlier-hold-proof.md) | `remit-on-cluster.js`, `restart.rs` |
| `one-denial-counted-as-absence`, `false-denial-repeats-order`, `one-false-denial-hid-a-capture` | [had them](bugs/npm-takes-denial-for-absence.md) | concludes nothing from a denial | `denials.test.js` |
| `one-failed-request-made-a-gap`, `early-empty-page-confirmed-a-gap` | no: it asks for each gap again | likewise | "continues after a pruned payment", "passes gaps" |
| `first-gateway-chooses-the-checkpoint` | had it | imports only its caller's file | "adopts the highest checkpoint only if ..." |
| `slow-page-bypassed-cross-check` | no: the source is a parameter | likewise | read |
| `capture-settles-invoice`, `restored-till-releases-split-invoice` | calls the Rust rule | has no invoices | read |
| `placed-hold-was-reported-as-absent`, `open-spare-gateway-made-holds-forbidden` | no: a refusal counts only from every gateway | has no such result | read |
| `passed-deadline-hides-a-pruned-payout`, `local-clock-expires-executed-order`, `refused-hold-is-reported-failed` | no: a keyed payment without a receipt is `unknown` | sends nothing | read |
| `service-pays-high-fee-after-outage` | no: a payment expires within the notice of a fee | sends nothing | read |
| `silent-gateway-held-queries` | a silent first gateway delays each signing by 5 s | waits 10 s for a silent gateway | read |
| Those of journals, batches, payment files, requests, statements, sinks and webhooks | has none of these | likewise | |

Not examined for npm: `stale-audit-repeats-quote`, and a key that was used on the chain before an export.
