# A new issuer repeated a completed deposit

**Found by.** A model tester of issuers and governance.

**How it showed.** After `issuer hand-over`, a replayed bank file minted and paid WIRE-17 again.

**Cause.** A batch is found only among its sender's receipts, and the chain does not list former issuers.

**Fix.** `deposit` reads the depositor's lane, and stops at another account's payment with that asset and reference.

If receipts of that lane are pruned, it stops until `--accept-history-gap`, unless the account has been the issuer since genesis. The
journal keeps that confirmation until the account hands the asset over.

**Cost.** Each deposit downloads the lane's retained receipts. The first issuer of an asset that was added after genesis cannot prove
that it is the first, and confirms once too.

**Test.** `checks_of_the_chain_stop_an_ineffective_or_repeated_action_but_not_a_rerun`, `new_issuer_does_not_repeat_a_pruned_deposit`,
`pruned_deposits_need_one_confirmation_after_each_hand_over`.

**Wrong guesses and rejected fixes.** The first fix let pruned lanes pass, believing that a refusal would stop all deposits to old
accounts. The confirmation is about the issuer, not the depositor, so one suffices. Comparing the supply with the account's own mints
misses a former issuer whose deposits were all redeemed.
