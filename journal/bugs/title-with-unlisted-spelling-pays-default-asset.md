# Some titles that name another currency pay the default asset (open)

- **Found by:** a model tester of the fixed clients.
- **Symptom:** With `--asset USD`, a file titled "Payroll" and `(Kes)`, `(Eur)`, `(gbp)`, `- Euros` or `in Canadian dollars` is
  paid in USD.
- **Cause:** In `payment_file/currency.rs`, a code counts only in upper case, or in lower case if the chain has that asset. A name
  counts only after "in" or a parenthesis, and the word before it is not read.
- **Fix:** None yet. No list has every spelling; an asset column is reliable.
- **Test:** `known_issue_title_with_an_unlisted_spelling_pays_the_default_asset`.
