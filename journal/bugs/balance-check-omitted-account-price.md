# The balance check omitted the account price

**Found by.** A model tester of the payer.

**How it showed.** A payroll to new recipients, or an offline one, was paid in part.

**Cause.** Only the flat fee was added.

**Fix.** The price counts for offline rows, for `set-signers`, and once per recipient without an account. Recipients' accounts are
proven only while the answer depends on them.

**Cost.** An exactly funded payroll takes one request per recipient, 16 at a time.

**Test.** `balance_check_counts_account_prices_and_the_latest_block_also_in_a_dry_run`.
