# Cells were still paid otherwise than the sheet showed them

**Found by.** A model tester of the fixed clients.

**How it showed.** References shown as 2027.10 or 2027-001 lost characters, an amount shown as 12.50 was paid as 1250, titles with
`KSh`, `CHF` or "in euros" were paid in USD, and `#ERROR!` became a partner address.

**Cause.** The first fix listed the harmful formats, codes and errors that had been reported.

**Fix.** A numeric reference passes only if its format displays exactly its text. A format that scales an amount is refused.
Errors are recognized by their form, and titles by more codes, symbols and English names.

**Cost.** No list has every name of a currency. An asset column is the reliable way.

**Test.** `number_format_must_not_change_the_meaning_of_a_cell`; `title_may_name_only_the_default_currency`;
`error_of_any_spreadsheet_is_no_reference`.
