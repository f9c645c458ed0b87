# The word "total" anywhere in a title hid its factor

**Found by.** A model tester of payment files.

**How it showed.** Files titled `Total payroll (USD 1,000)`, `Unit: USD 1 million`, `Amounts in 1k USD` or `Week: 12 x 1000 USD` were paid in whole dollars.

**Cause.** The exemptions for a stated total, for an amount such as `USD 5k`, and for a count of rows ignored brackets and labels.

**Fix.** A number in brackets is no total. A power of ten after "in" or a label such as "unit" is a factor, whatever else the title says. A date, or
a number after a label such as "week", counts no rows.

**Cost.** `Total (USD 1,000)` is refused even if that is the total. So is `Total (3 payments, USD 1,000)`, because accepting it also paid
`Total payroll (all figures: USD 1,000)`. `Summe 31.01 Tsd. USD` is still read as a total of 31,010, which it can be.

**Test.** `factor_that_resembles_a_total_or_a_row_count_is_refused`.
