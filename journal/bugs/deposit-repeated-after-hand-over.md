# A new issuer repeated a completed deposit

**Found by.** A model tester of issuers and governance.

**How it showed.** After `issuer hand-over`, a replayed bank file minted and paid WIRE-17 again.

**Cause.** A batch is found only among its sender's receipts, and the chain does not list former issuers.

**Fix.** `deposit` reads the depositor's lane, and stops at another account's payment with that asset and reference.

**Cost.** Each deposit downloads the lane's retained receipts. A pruned deposit is still repeated: refusing every pruned lane
would stop all deposits to old accounts.

**Test.** `checks_of_the_chain_stop_an_ineffective_or_repeated_action_but_not_a_rerun`;
`known_issue_new_issuer_repeats_a_pruned_deposit`.
