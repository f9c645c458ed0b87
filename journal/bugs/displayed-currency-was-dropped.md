# A currency that the sheet showed was dropped

**Found by.** A model tester of the payer.

**How it showed.** `Amount (€)`, a euro number format, a merged currency cell and an uncalculated formula each paid 2,150.00 USD.

**Cause.** A workbook was converted to CSV text, which has no formats, merges or formulas, and the header was matched by its
letters alone.

**Fix.** The parser gets typed cells. It refuses a header sign or format label that is not the row's asset, and merged or
uncalculated cells in used columns. Signs in titles and descriptive columns count too. A sheet whose formulas are all 0 counts as
uncalculated, because XlsxWriter stores that. A search for `€` in the format would be wrong: German Excel's plain thousands format
has `_€`, which displays a space.

**Cost.** The sheet is read three times: for values, formulas and merges.

**Test.** `number_format_must_not_change_the_meaning_of_a_cell`; `refuses_cells_whose_value_is_not_stored_in_them`.
