# After a listing, a till with a gap counted as a copy at every write

- **Found by:** a model tester of the terminal, as a regression from 0.2.0.
- **Symptom:** A new database listed a payment after a till's gap. The till then accepted no new parked payment, and each restart asked for `--first-sequence`.
- **Cause:** Of the three users of other databases' markers, only the refusal knew [their starts](listing-database-closed-a-gap.md). The others took the
  skipped gap for a filled one.
- **Fix:** The function that lists further databases applies the start, for all three.
- **Cost:** None. That till now needs no flag.
- **Test:** `listings_after_a_gap_do_not_make_a_till_a_copy`.
