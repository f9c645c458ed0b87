# The balance check ignored the latest final block

**Found by.** A model tester of the payer.

**How it showed.** The second of two consecutive files was paid in part.

**Cause.** An account proof lacks the receipts of its own block, in which the first file had just executed.

**Fix.** A named batch waits for the next proof if the journal has a receipt that the audit does not count.

**Cost.** One block for a batch that directly follows another payment.

**Test.** `balance_check_counts_account_prices_and_the_latest_block_also_in_a_dry_run`.
