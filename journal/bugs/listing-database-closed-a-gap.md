# A database that listed one payment forced a till to skip its gap

- **Found by:** A model tester of the terminal.
- **Symptom:** A till had a gap at payment 1. A new database on its machine listed payment 2 with `--first-sequence 2`. The till then refused
  `invoice`, and restarted only with a number that skipped payment 1, which no database had processed.
- **Cause:** A regression of [the check of restored copies](restored-copy-ignored-further-marker.md). A marker counts skipped payments as
  settled, so the listing looked like a database that had filled the gap.
- **Fix:** The first database at a path records its first sequence number in a `.start` file beside its second marker. It counts as having
  filled no gap below that number. The marker's format is unchanged.
- **Rejected:** Exempting every original would let it repeat a gap that a trial start of its backup has filled.
- **Variants:** This first fix [still forced other skips](listing-forced-a-skip.md), [left the till a copy](listing-made-a-till-a-copy.md), and
  [kept a stale file](stale-start-file-hid-a-filled-gap.md).
- **Test:** `listing_with_a_new_database_leaves_an_earlier_gap_open`.
