# No edge could start once its gateways had pruned term 0

**Found by.** Model testers who wrote none of the product: `gateways/edge_cannot_start_after_21_days`.

**How it showed.** A restarted edge answered `not_caught_up` forever.

**Cause.** Its light client always started at genesis, and gateways keep only one unbonding period of terms.

**Fix.** If no gateway proves the next sets and its state has expired, the edge imports the newest checkpoint of `checkpoint_operator`, under the
rules of a new client. That also covers an edge that was cut off for weeks.

**Cost.** A start on an old chain needs a published checkpoint.

**Test.** `oldest_receipt_is_proven_by_a_new_edge_and_after_each_repair`.

**Wrong guesses and rejected options.** Keeping all terms would not help chains that have pruned them. Trusting the gateways' agreement would block a
start while one is down. The checkpoint is only a fallback, so that a leaked operator key cannot mislead an edge that has handoffs. The test first
waited for `pruned` on a handoff, which its own polls kept in the cache.
