# A title's amount and its factor are confused (false refusals are open)

**Found by.** A model tester of payment files.

**How it shows.** A file titled `Summe KW 12 Tsd. USD` or `Total Q1 Mio. USD` was read in whole dollars. One titled `Bonus USD 1,000 each` or
`Total: 1500k USD` is refused until its title is edited.

**Cause.** The number of a week, quarter or day before a factor has the form of an amount, and a round amount has that of a factor.

**Fix.** Such a number counts as an amount only directly after a word such as "total", and as a number of rows only after a colon. That adds false
refusals, which cost no money.

**Rejected fixes.** Treating words such as "each" and "below" like "total" paid `Each unit = 1,000 USD` in whole dollars, and was undone.

**Tests.** `factor_is_refused_in_any_position_beside_any_currency`, `known_issue_amount_in_a_title_is_refused_as_a_factor`.
