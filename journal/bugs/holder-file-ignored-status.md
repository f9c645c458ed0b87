# `issuer admit` admitted a customer whom the file marked as rejected

- **Found by:** a model tester who wrote none of the product; repro/open/limits, `holder_file_ignores_status_column`.
- **Symptom:** A row with the status `REJECTED` was admitted, and received the restricted asset.
- **Cause:** Every cell but the address was ignored, as the manual said.
- **Fix:** Any other cell needs a descriptive header, from the list that payment files use, or `--ignore-column`.
- **Cost:** A list with names and without a header needs one.
- **Test:** `refuses_a_cell_that_could_exclude_its_holder`.
