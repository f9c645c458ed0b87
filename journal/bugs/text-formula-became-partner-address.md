# A text formula became a partner address

- **Found by:** a model tester who wrote none of the product; repro/open/environment, `text_formula_becomes_partner_address`.
- **Symptom:** The bridge credited the account `="0012345678"`.
- **Cause:** Exports protect leading zeros with that formula, and the reader took it literally.
- **Fix:** Such a cell has the text that a spreadsheet shows, in every column. A partner address with any other formula, or with a leading
  apostrophe, is refused.
- **Cost:** None.
- **Test:** `text_formula_has_the_value_that_a_spreadsheet_shows`.
