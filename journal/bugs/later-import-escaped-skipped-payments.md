# A list that was imported after a successor's first payment released a paid invoice again

- **Found by:** a model tester of [the check of skipped payments](skipped-payment-left-invoice-payable.md).
- **Symptom:** A new database ran once with `--first-sequence`, and processed a payment. Its usual start then imported the old `--invoices` file. A paid row
  was `open`, and a second payment released it.
- **Cause:** A list counted as older than the skipped payments only while the lane's latest payment was a skipped one.
- **Fix:** The first list after a skip counts as older, whenever it is imported.
- **Cost:** Its unpaid rows are `unknown` instead of `open`, also if the list is new.
- **Limit:** Rows of a second file count as new. Otherwise every list of a till that ever used the flag would be `unknown`, and would need the download.
- **Regression, now fixed:** A till that skipped payments with 0.2.0 counted its next list as the first. After the conversion, its rows looked like those of an
  old backup. Before it they do not: 0.2.0 gave a row the lane's next number, which is at least the first skipped one for a list that followed the skip. The
  migration to format 4 stores that. A backup whose list was its last change before the skip looks the same, and its next list counts as a second file.
  A till that 0.3.0 has already converted needs `--invoices-unpaid` once.
- **Test:** `later_import_and_failed_archive_hide_no_skipped_payment`, `list_after_an_upgrade_is_checked_against_skipped_payments_only_if_it_is_the_first`.
