# `1,250 USD` without quotation marks paid 1.00

**Found by.** A model tester of the clients.

**How it showed.** The rest of the amount fell into a `note` column. So did that of `12,5` and `12,50 $`.

**Cause.** The next cell counted as the rest of an amount only if it had exactly two or three digits.

**Fix.** A currency after the digits is removed first. One digit counts in a note, or before a currency.

**Test.** `split_amount_is_refused_with_a_currency_or_one_decimal_place`.

**Rejected fixes.** Counting one digit in every column refuses files whose references are 1, 2 and 3.
