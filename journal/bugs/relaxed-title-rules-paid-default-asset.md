# Titles with another unit were paid after the rules were relaxed

- **Found by:** a model tester of the clients.
- **Symptom:** Files titled `Payroll NZ ($)`, `Currency: PYUSD`, `Cifras en miles`, `Amounts in sats` or `PAYROLL - LIRA ACCOUNT` were paid
  in whole USD. An earlier build had refused them.
- **Cause:** Five exemptions for ordinary titles, such as `Acme ($)`, `PayrollUSD` and `APPROVED BY MARK`, were too wide.
- **Fix:** Each is narrower: a country counts before brackets, a labelled word counts although it ends in the asset's code, `miles` counts after
  `en` or before `de`, `sats` is no weekday, and a homograph in upper case is exempt only after `by`.
- **Cost:** A title such as `PREPARED FOR MARK` is refused until the file has an asset column.
- **Open:** A unit that is also a harmless word or is in no list, as in `Currency: SAT` and `Payroll (sats)`, is part of the
  [remaining issue](title-with-unlisted-spelling-pays-default-asset.md).
- **Tests:** `title_whose_unit_resembles_an_ordinary_word_is_refused`. The same tester's [other titles](title-factor-was-ignored.md) needed another rule.
