# A restored index hid retained receipts

**Found by.** A model tester of the operator's tools.

**How it showed.** Two backups of a gateway went to one directory, and `receipts/index/` was deleted between them. After a restore, the gateway was
ready and listed no missing heights, but answered `unknown` for 576 of its 804 retained transfers. Version 0.2.0 does the same.

**Cause.** The index hashes its keys with a secret, and a run does not say with which. A run of the first backup passed its checksums, replaced the
right one, and matched no key.

**Fix.** Opening compares one retained entry of each run with the keys of its receipt, and rebuilds a run that fails. A hash of the secret in each run
would be simpler, but needs a new format, and would not cover existing files.

**Cost.** Two reads per run at each start. Of the one run that is partly pruned, more pages are read until a retained entry appears. A run is kept if
its first page is corrupt, which starts its rebuild, or if 64 of its receipts are unreadable.

**Test.** `rebuilds_only_the_runs_of_another_secret`.
