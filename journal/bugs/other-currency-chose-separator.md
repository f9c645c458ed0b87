# One currency's notation divided another's amounts by 1,000

- **Found by:** a model tester who wrote none of the product; repro/open/environment, `other_currency_selects_decimal_separator`.
- **Symptom:** One row with `12,50 €` made `$25,000` pay 25.00.
- **Cause:** Any unambiguous amount chose the decimal separator of the whole file.
- **Fix:** Evidence counts per asset. Three digits are a fraction only if the asset, or another amount of it, has three decimal places.
  Other assets can only show that they are a digit group. Inferring per asset alone would still have paid 25.00 for `25,000` beside `12,50`.
- **Cost:** `1.200` beside `3.50` was 1.20, and now needs `--decimal-separator`. One assertion of
  `ambiguous_amount_takes_its_separator_from_the_file_or_an_option` expected that guess, and now has `0.500` as its evidence.
- **Test:** `other_amounts_decide_a_separator_only_if_they_have_the_same_notation`.
