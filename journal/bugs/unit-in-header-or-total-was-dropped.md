# A currency or a scale in the header or a total was dropped

**Found by.** A model tester of the clients.

**How it showed.** Six files were paid in whole USD, such as one with the header `Recipient,Amount, EUR`, one with the row
`Total,300.00,EUR`, and a workbook in which only the total has a format with `€`.

**Cause.** Unused cells were checked only in the rows of payments. A total's unknown asset counted as none, and its format was not read.

**Fix.** Every cell of those two kinds of row that has no other meaning is read as a title. A total's format is checked as an amount's is.

**Cost.** An empty column named `EUR equivalent` needs `--ignore-column`.

**Test.** `unit_in_the_header_or_a_total_counts_as_in_a_title`, `total_whose_format_shows_another_currency_is_refused`.

**A model tester of the fix found more.** The rule for unknown abbreviations refused an empty column `Paid (Y/N)`. Ignoring all brackets in these cells then paid
files with `(000)` or `(NIS)` in whole USD. Now a bracket is ignored only between a column's name and one or two letters that are no factor, or a
date format: `bracketed_unit_in_the_header_or_a_total_is_refused`.
