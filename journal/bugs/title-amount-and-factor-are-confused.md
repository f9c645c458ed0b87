# A title's amount and its factor are confused (false refusals are open)

**Found by.** A model tester of payment files.

**How it shows.** A file titled `Summe KW 12 Tsd. USD` or `Total Q1 Mio. USD` was read in whole dollars. One titled `Bonus USD 1,000 each` or
`Total: 1500k USD` was refused until its title was edited.

**Cause.** The number of a week, quarter or day before a factor has the form of an amount, and a round amount has that of a factor.

**Fix.** Such a number counts as an amount only directly after a word such as "total", and as a number of rows only after a colon. That adds false
refusals, which cost no money.

A round number is an amount if the words *directly* beside it say so: `Payments below 1000 USD`, `Bonus USD 1,000 each`, `bonus of $1,000`. A word
such as "unit" or "figures" anywhere cancels that. `Stipend $500` was refused for another reason, as a dollar of an unknown country, and is
accepted too.

**Still open.** `Bonus USD 1,000` has exactly the form of `Payroll USD 1,000`, which states a factor, so it is refused. So are
`Bonus 12 x 100` and `Office in 1000 Brussels`: only the meaning of their nouns distinguishes them from `Week 12 x 100` and `Amounts in 1000 net`.

**Wrong guess.** Adjacency alone seemed enough, but a comparison of 296 titles with the previous build showed that it accepts
`Carried over USD 1,000` and `Table below USD 1,000`. A comparison now needs a plural before it. A model tester then showed that
`USD 1000 Fee Schedule` was paid, so only "bonus" and "stipend" identify an amount that precedes them.

**Rejected fixes.** Treating words such as "each" and "below" like "total" paid `Each unit = 1,000 USD` in whole dollars, and was undone.

**Tests.** `factor_is_refused_in_any_position_beside_any_currency`, `round_amount_that_adjacent_words_identify_is_no_factor`,
`known_issue_amount_in_a_title_is_refused_as_a_factor`.
