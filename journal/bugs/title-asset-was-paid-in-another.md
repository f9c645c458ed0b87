# A payroll whose title named EUR was paid in USD

- **Found by:** a model tester who wrote none of the product, by adding a total to repro/payer/title_asset_ignored_with_stale_list.py.
- **Symptom:** "January payroll (EUR)" with `--asset USD --total 2150.00 USD` paid dollars.
- **Cause:** A user who types the wrong asset once types it in the total too.
- **Fix:** A row that does not name its asset is refused if the titles name assets of the chain, and not that one. Only the chain's assets
  count, so the dictionaries of journal/control-total.md do not return.
- **Cost:** Such a file needs an asset column.
- **Test:** `total_does_not_excuse_a_title_that_names_another_asset`.
- **Second attempt:** A model tester of the fix still paid "Payroll in €", "(Eur)" and a row "Paid in EUR" in USD. Symbols, any letter case and
  rows of text below the header count now. A currency that the chain lacks, such as "(GBP)", is still left to the control total.
