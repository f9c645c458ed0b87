# The status page showed successful settings as verified failures

**Found by.** Model testers who wrote none of the product: `rotation/status_page_reports_settings_as_failed`.

**How it showed.** "Final and not paid. It failed: admission set."

**Cause.** Version 4 encodes those receipts as transfers, and the page took every unlisted code for a failure.

**Fix.** It lists them. A test compares that list with `ResultCode::is_effective`.

**Cost.** None.

**Test.** `browser_shows_a_stored_setting_as_no_failure`, `page_lists_every_result_that_is_no_failure`.
