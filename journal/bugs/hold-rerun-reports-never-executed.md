# A rerun reports an executed hold or capture as never executed or failed

**Found by.** Model testers who wrote none of the product: `repro/open/` payers/placed_hold_reported_as_never_executed and
balancer_turns_capture_into_failure, and transactions/hold_rerun_reports_never_executed.

**How it shows.** The rerun's own transaction was skipped or failed, because the first had executed.

**Cause.** It awaited only its own receipt IDs, and accepted a hold's state from before its failure.

**Fix.** It awaits any execution of the key, and reads the name or the hold at a present block before any such error.

**Cost.** Those errors wait for a present block.

**Test.** `rerun_whose_own_transaction_expires_reports_the_first_one`.
