# Replicas of a test shared a token file

**Found by.** A full CI run: `service_reports_each_case_of_each_kind_of_order` timed out waiting until the service listens.

**Cause.** The test, not the product. Three threads start replicas in one directory, and each start rewrote `token`. A write truncates the file first, so
another replica read it empty and exited. The log has its error: `--token-file must hold at least 16 ASCII characters`.

**Fix.** Each replica has its own token file. A replica that exits now fails the test at once, instead of after the timeout.

**Elsewhere.** The threads' other files, which are quotes, payment files and journals, have the name of their order or a counter.
