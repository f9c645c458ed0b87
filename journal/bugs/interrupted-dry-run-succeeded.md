# An interrupted dry run succeeded, and listed a paid row

**Found by.** A model tester of the payer.

**How it showed.** After SIGINT or SIGTERM, `transfer --dry-run` warned, listed a paid row as payable, and exited with 0.

**Cause.** A dry run works without a key or a gateway, so it turned every failure to run the payer into a warning, an interruption too.

**Fix.** An interruption has its own error type, which the dry run returns. It costs nothing.

**Test.** `interrupted_dry_run_fails_and_lists_no_row`.
