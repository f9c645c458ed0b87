# An unpaid row of the old chain was paid twice on the new one

**Since protocol version 4.** Chains are ordered by the time of their last receipt, which closes the open case: `due_row_of_a_former_chain_is_compared_only_with_later_payments`. The rest of this page, with its tests, describes release 0.3.0.

**Found by.** A model tester of the payer.

**How it showed.** A row of a named file failed. On the chain from the exported state, an equal single payment paid it. The file's rerun paid it
again with exit code 0, although the old journal was beside the new one.

**Cause.** The old journal's attempts were compared only with the old chain's payments, and the new journal had no attempt to date the batch.

**Fix.** The rows are also compared with the new chain's payments, all of which count as later than an attempt, refusal or build on the old one.

**Cost.** A client cannot tell which chain came first. So a batch that was tried on a test chain, with the same key file and name, needs
`--allow-repeat` if any payment of this chain matches it.

**Test.** `unpaid_row_of_a_former_chain_repeats_no_payment_of_this_one`.

**A model tester of the fix found more.** After a second export, the single payment was in a third journal. Those are now compared too:
`unpaid_row_repeats_no_payment_of_an_intermediate_chain`. The next tester showed the cost: after two exports, last month's payment on the first chain
makes a row that failed on the second need `--allow-repeat`. We kept that refusal. Ordering the chains by their receipts' times was not built.
It is still open: `known_issue_payment_of_an_older_chain_refuses_a_later_batch`.
