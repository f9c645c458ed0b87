# A statement trusted a gateway's list of validators

**Found by.** The project's own records.

**How it showed.** A gateway omitted an owner from `/v1/validators`. The statement then derived that owner's balances as if it had earned no reward, for a period before protocol
version 4, when rewards had no receipts.

**Cause.** No proof covers the list of candidates.

**Fix.** The list is no longer read. An owner is in the genesis document, or has sent a staking action, and the account proof counts its transactions. Unless a binary search of headers shows
that the period starts under version 4 or later, the statement reads the account's earlier outgoing receipts. A staking action or a pruned receipt among them makes derived balances unknown.

**Cost.** A few more requests, and for a period before version 4 the account's outgoing history. If that is pruned, an ordinary account needs `--earlier-proof` for such a period's balances.
`pruned_receipts_make_only_dependent_balances_unknown` therefore runs on version 4, with the same assertions.

**Tests.** `registration_before_the_period_makes_derived_balances_unknown_before_version_4`, `pruned_receipt_can_be_a_registration_before_version_4`.
