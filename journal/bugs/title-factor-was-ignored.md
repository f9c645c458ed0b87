# A title's factor, or a currency inside a word, was ignored

**Found by.** A model tester of the clients.

**How it showed.** Files titled `USD x 1000`, `USD mn`, `Mio. USD` or `Unit: thousand USD` were paid in whole dollars.
`Naira Salaries Acme Limited` and `Zahlungen vom Eurokonto` were paid in USD.

**Cause.** The check of a scale had one condition per reported title, for 14 words. A factor counted after a currency but not before
it, and never inside a word. Any capitalized phrase that ended in a legal form was a company's name.

**Fix.** `payment_file/title/scale.rs` separates the word from its position. The words for factors are a closed class: we took the
compact number formats of 46 languages from Unicode CLDR 49, dropped most single letters and some rare words, and added minor units and the
abbreviations of financial reports. Each counts in every position: on either side of a currency, joined to it, or after a bracket,
preposition or label. So do powers of 1,000.

A currency's name also counts at the start or end of a word. A company's name has no word such as "payroll", and if the currency is an
asset of the chain, the legal form must follow it directly.

**Cost.** `Bonus USD 1,000` is refused until the title is edited, unless it has a word such as "total". `Eurostar expenses` needs an asset column.

**Measured.** Of 91 further model-written titles that were chosen to be confusable, the first version newly refused 17, such as
`Baltimore, MD (USD)` and `Shillington College`.
Accepting `Payments below 1000 USD` by its word "below" also paid `Figures below (USD 1,000)` in whole dollars, so that was undone.

**Test.** `factor_is_refused_in_any_position_beside_any_currency` takes the product of 21 factors, 11 layouts and 5 currencies.
`amount_or_name_beside_a_currency_is_no_factor`, `currency_inside_a_word_or_before_a_company_is_refused`.

**Rejected fixes.** Refusing every unknown word beside a currency needs no list, but refuses `Acme USD disbursements`.

**Wrong guesses.** The first draft passed the reported titles. The product found `thousandUSD` and `USD k - January`.

**A model tester of the fix found more.** Five titles that the old conditions refused were paid, such as `(000 omitted)` and `Jan 27 x1000`:
a number had to end its phrase, and a date counted as a number of rows. A year likewise made `2027 Mio. USD` an amount.
