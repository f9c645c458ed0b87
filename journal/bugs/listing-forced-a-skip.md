# A listing still forced a till to skip payments

- **Found by:** a model tester of the terminal, as a regression from 0.2.0.
- **Symptom:** A till was stopped before payments 1 to 3, and a new database on its machine listed payment 3. The till then started only with
  `--first-sequence 4`. Two listings in one temporary file did the same to a till's gap.
- **Cause:** [The first fix](listing-database-closed-a-gap.md) applied a listing's start only to gaps, and deleted it for every successor at that path.
- **Fix:** A marker refuses no explicit number below its own start, because no known database has processed the payments between. The start is now the
  minimum over all databases at that path. Importing `--invoices` ends no invoice, so it no longer repeats the check that its terminal has just passed.
- **Cost:** With such a number, a backup also repeats the payments of a real successor, if the original's marker is not on that machine.
- **Rejected:** Writing no second marker with `--until-sequence`. A bridge pays out in such a run, and a script of such runs would lose that protection.
- **Limit:** A listing is a real consumer, so one that starts at or before the till's next payment counts as its successor. So does a listing of 0.2.0, for an
  earlier gap, once this version has run on it: its tables equal those of a till that has given up that gap with `--skip-gap`, and whose backup must not
  fill it. Deleting the marker that the error names ends both. [The second was fixed later](converted-listing-refused-its-till.md).
- **Tests:** `listing_of_a_later_payment_forces_no_skip`, `listings_after_a_gap_do_not_make_a_till_a_copy`.
