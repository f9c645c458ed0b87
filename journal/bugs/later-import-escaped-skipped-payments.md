# A list that was imported after a successor's first payment released a paid invoice again

- **Found by:** a model tester of [the check of skipped payments](skipped-payment-left-invoice-payable.md).
- **Symptom:** A new database ran once with `--first-sequence`, and processed a payment. Its usual start then imported the old `--invoices` file. A paid row
  was `open`, and a second payment released it.
- **Cause:** A list counted as older than the skipped payments only while the lane's latest payment was a skipped one.
- **Fix:** The first list after a skip counts as older, whenever it is imported.
- **Cost:** Its unpaid rows are `unknown` instead of `open`, also if the list is new.
- **Limit:** Rows of a second file count as new. Otherwise every list of a till that ever used the flag would be `unknown`, and would need the download.
- **Open regression:** A till that skipped payments with 0.2.0 counts its next list as the first, as a model tester showed. A row that reuses a skipped
  payment's reference and price has its payment parked. Its converted rows look like those of an old backup, whose next list must be checked, and a
  parked payment is better than a second release. `known_issue_upgraded_till_counts_its_second_list_as_the_first` shows it.
- **Test:** `later_import_and_failed_archive_hide_no_skipped_payment`.
