# The evidence of a fork named no offender

- **Found by:** a model tester of the light client.
- **Symptom:** All four keys ran on both sides of a fork. The bridge froze in 7 of 7 runs, but `light export-evidence` named no
  offender in 6.
- **Cause:** Only two certificates of one height break a slashing rule. The client froze on adjacent heights, or on a block that
  the longer fork's gateway proved with its latest certificate, as it must for a client that has dropped the earlier sets. The
  process test hid this: it restored the database and froze it again until the heights matched.
- **Fix:** After the freeze is stored, `collect_evidence` asks all gateways for the own certificates of up to 32 heights, with the
  new parameter `own_certificate`. It verifies them with the sets that the two conflicting headers name. A conflict with a checkpoint
  is replaced only by two certificates of [a set of both chains](forged-set-displaced-checkpoint-evidence.md), because a forged checkpoint names a set of the forger's choice. The process test now freezes once.
- **Limit:** Gateways of 0.2.0 refuse the parameter. If the forks have no common key left at those heights, nobody is named.
- **Tests:** `light_sync_freezes_on_a_fork_in_an_earlier_term_and_names_the_offenders`, `frozen_bridge.rs`.
