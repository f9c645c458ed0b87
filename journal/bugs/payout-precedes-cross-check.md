# A payout can precede the freeze of `--cross-check` (open)

- **Found by:** the project's own records.
- **Symptom:** A bridge whose first gateway is on a fork pays that fork's transfer, and freezes only afterwards, although its
  second gateway already has a conflicting final block.
- **Cause:** `Subscription::start_cross_check` starts a comparison after an audit, and runs it beside the stream.
- **Fix:** None. Each payout would have to wait for a second gateway's proof, and the manual promises that the check delays no
  payment.
- **Test:** `known_issue_payout_precedes_the_freeze_of_a_cross_check`.
