# A listing of 0.2.0 made its till count as a copy

- **Found by:** the author of [an earlier fix](listing-forced-a-skip.md).
- **Symptom:** Once this version had run on a listing of 0.2.0, the original till with an earlier gap was refused as outdated.
- **Cause:** Such a listing has no second marker that records its start. Its skipped range looked like a gap that a till had given up.
- **Fix:** The tables do differ. A terminal that has no invoice, no released payment and no pruned record is a listing, and starts after its skipped range.
- **Cost:** A till that has done nothing but give up a gap at its first payment looks the same. A backup of it can fill that gap, if its operator states
  with `--first-sequence` that it is complete.
- **Elsewhere:** npm and C have no such markers.
- **Tests:** `converted_listing_leaves_an_earlier_gap_open`, `converted_till_that_can_have_given_up_a_gap_refuses_its_backup`.
