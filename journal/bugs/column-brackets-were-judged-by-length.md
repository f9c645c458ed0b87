# The bracket of an empty column was judged by its length

**Found by.** A model tester of payment files.

**How it showed.** A file with an empty column `Salary (kr)` was paid in dollars. One with `Approved (yes/no)`, `Bank (BIC)` or `Gender (M/F)`, which
0.2.0 pays, was refused.

**Cause.** After a column's name, any bracket of one or two letters counted as a description, and any of three as a unit. Many currency symbols have
two.

**Fix.** A short bracket is a unit if it is a symbol of ISO 4217 or starts with "in", unless the column is known to hold no money, as in
`Distance (km)`. A longer one is a description only if it is listed, so that an omission is a refusal.

A model tester of that fix found that it refused `Type (D/C)`, and accepted `Net (m/week)` for its "m/w". A list of single letters is now a description,
unless it starts with a factor. Another tester found that this missed `Gender (M/F/Other)`, so a list that starts with two genders is one too.
A third found that testing only that prefix hid the unit of `Gehalt (m/w/d) in EUR`, so nothing may follow the list. `Date (M/D/Y)` is
still refused, and `Rate (R/H)` and `Size (kr)` are still accepted.

**Cost.** Another abbreviation of three letters needs `--ignore-column` or an asset column. A short symbol that ISO 4217's list lacks is
[not recognized](title-with-unlisted-spelling-pays-default-asset.md).

**Test.** `bracket_after_a_column_name_is_a_unit_unless_it_describes_that_column`.
