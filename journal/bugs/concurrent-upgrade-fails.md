# The first of several concurrent batches fails with `upgrade_failed`

**Found by.** A run of the reproduction leads/concurrent_transfers_starve_on_journal_lock on a loaded machine.

**How it shows.** One of 32 first batches of an account exited with 1, although the account was upgraded.

**Cause.** The wait ended when the shared journal had the refusal of the run's own upgrade. Another process had stored that, so the run had not read the key
before it.

**Fix.** The refusal ends the wait only once the run's own subscription has reached it.

**Cost.** None.

**Test.** `upgrade_succeeds_if_a_concurrent_run_stores_its_receipt_first`.

**npm, C and the relayer.** They send no upgrade.
