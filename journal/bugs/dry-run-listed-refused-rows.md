# `--dry-run` listed rows that a run refuses

**Found by.** A model tester of the payer.

**How it showed.** A file above the balance, and an expired request, were listed with exit code 0.

**Cause.** The dry run had its own, shorter list of checks.

**Fix.** Both call `check_payable_rows`.

**Test.** `balance_check_counts_account_prices_and_the_latest_block_also_in_a_dry_run`;
`request_is_paid_once_and_only_on_its_chain_before_its_expiry`.
