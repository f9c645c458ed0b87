# A row with the note "DO NOT PAY" was paid without a confirmation

- **Found by:** a model tester who wrote none of the product; repro/open/limits, `do_not_pay_note_is_ignored`.
- **Symptom:** A file with an asset column paid a disputed 7,000 USD, and asked for no total.
- **Cause:** A note counted as prose only where it could name the row's currency.
- **Fix:** Every note needs the control total, which then differs from the sum in the books.
- **Cost:** A script that pays files with notes needs `--total` or `--ignore-column`.
- **Test:** `note_needs_a_control_total_although_its_row_has_an_asset`.
