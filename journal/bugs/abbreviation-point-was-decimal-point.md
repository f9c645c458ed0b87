# `Ksh.500` was read as 0.50

- **Found by:** a model tester who wrote none of the product; repro/open/environment, `abbreviation_point_is_read_as_decimal_point`.
- **Symptom:** A payroll of 25,500 KES paid 0.75, and a terminal released the goods of an invoice of `Ksh.4500` for 0.45.
- **Cause:** Removing the currency left `.500`, a valid number.
- **Fix:** A separator after the letters of a currency is refused, in files and in `--amount`. Reading it as 500 would be a guess too,
  because `USD.50` can mean 0.50. `$.50` still works.
- **Cost:** Such files need an edit.
- **Test:** `point_of_an_abbreviation_is_no_decimal_point`.
