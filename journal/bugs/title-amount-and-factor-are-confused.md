# A title's amount and its factor are confused (open)

**Found by.** A model tester of payment files.

**How it shows.** A file titled `Summe KW 12 Tsd. USD` or `Total Q1 Mio. USD` is read in whole dollars. One titled `Bonus USD 1,000 each` or
`Total: 1500k USD` is refused until its title is edited.

**Cause.** The number of a week, quarter or day before a factor has the form of an amount, and a round amount has that of a factor.

**Rejected fixes.** Treating words such as "each" and "below" like "total" paid `Each unit = 1,000 USD` in whole dollars, and was undone.

**Tests.** `known_issue_factor_after_a_period_number_is_ignored`, `known_issue_amount_in_a_title_is_refused_as_a_factor`.
