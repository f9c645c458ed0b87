# A first column without a name hid "REJECTED" and "DO NOT PAY"

- **Found by:** a model tester of the fixes of holder files and notes, who wrote none of the product.
- **Symptom:** Such a row was admitted, or paid without a control total.
- **Cause:** Any text in that column passed as the row index of a data-frame library.
- **Fix:** Only an integer does, by one rule for both kinds of file.
- **Cost:** None.
- **Test:** `refuses_a_cell_that_could_exclude_its_holder` and `note_needs_a_control_total_although_its_row_has_an_asset`.
