# Titles that named another currency paid the default asset

**Found by.** A model tester of the fixed clients. Scales and notes were found while fixing it.

**How it showed.** With `--asset USD`, a file titled "Payroll" and `(Kes)`, `(gbp)`, `- Euros` or `in Canadian dollars` was paid in
USD. A note `euros` and a title `Amounts in thousands` were ignored too.

**Cause.** The check failed open: it knew about 90 codes in upper case and 12 names, and every other word passed. Two earlier fixes
had only extended those lists.

**Fix.** `payment_file/title.rs` has two rules.

1. The codes, symbols and English names come from ISO 4217, through the crate `iso_currency`. They count anywhere, in any case,
   with or without diacritics and plural.
2. Where a unit stands, the check fails closed: after a label such as "Currency" or "amounts in", as an abbreviation in brackets or
   after "in", and beside a name that several currencies share. The list that decides there is that of harmless words, as for columns,
   so an omission is a refusal. `(NIS)`, `amounts in quid` and `Aussie dollars` are in no list, and are refused.

**Cost.** `Payroll (NYC)` is refused until the file has an asset column.

**Still open.** Prose that only implies a currency, such as `Salaries in what the shops of Tokyo accept`, or names it in an unlisted language at none
of those positions: `known_issue_title_that_implies_a_currency_pays_the_default_asset`. No rule on words closes that and still pays
ordinary files. A title must be able to hold a company's name, which is any word, and `Salaries of Japan` can well be in dollars. Refusing
every title with an unknown word would close it, and refuse `Acme payroll`.

A last attempt added the phrases that can mean nothing else: a country after "legal tender of" or "currency of", its adjective before
"currency", "minor units" and its synonyms, and a cell that is only a factor. It closed the two titles that the known issue
named, and not the class: `Wages in Swiss currency` and `USD 1e3` are still accepted. Of 117 model-written ordinary titles, many chosen to be
confusable, its first version newly refused 7, and the last one refuses 4: `Cent`, `Kobo` and `Mio` alone, and `Tutors (SATs)`. Its tests are
`currency_of_another_country_is_refused` and `minor_unit_or_standalone_factor_is_refused`.

**Test.** `title_with_any_spelling_of_another_currency_is_refused`, `title_that_scales_the_amounts_is_refused`,
`note_that_is_the_name_of_another_currency_is_refused`, and for the other side `ordinary_title_is_skipped`.

**Measured.** On 91 further model-written titles, the first version missed 17 of 39 that name a unit, and refused 18 of 52 that were
chosen to be confusable. The rules were then adjusted to them, and now miss 4 and refuse 5.

**Rejected fixes.** Refusing every unknown word refuses every company's name. Refusing every word in brackets refuses
`(Engineering)`. Matching all codes without exceptions refuses `all departments` and `Prepared by Bob`.

**A model tester of the fix found more.** The exemption for a company's name covered its whole phrase, so `Payroll in euros for
Acme Ltd` was paid, which the old lists had refused. It now needs capitalized words and no earlier preposition. `Thousands of US
dollars` and `dollars of Canada` passed too.
