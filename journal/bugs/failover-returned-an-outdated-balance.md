# A failover made `balance` omit a payment that was reported as paid

**Found by.** A model tester, whose first gateway failed in the middle of a query while the second lagged by a few seconds.

**How it showed.** The service answered `paid` at height 70, and then a balance of height 66.

**Cause.** `fetch_balances` waited for a block from after the call, and then read the account again, together with its holds. It required only that those two proofs share a block.

**Fix.** A second account proof below the first starts the wait again. npm, C and the relayer do not combine these proofs.

**Test.** `balance_is_not_older_than_the_question_after_a_change_to_a_lagging_backend`.
