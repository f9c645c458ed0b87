# A seat without its signer file forgot an extended lease

- **Found by:** The project's known issues.
- **Cause:** Only the signer file recorded the extension, so a wiped seat leased a key again after 3 s instead of 12 s.
- **Fix:** A signer without its file assumes the longest extension. It also submits its fence nonce only after those 12 s.
- **Failed attempt:** Without the delay of the nonce, seed 80 of the simulator exceeded P4's stall limit. A fence can end within 12 s if terms are short, and the
  seat then counts as up although it grants no lease. Reports by the holders were rejected on paper: the dangerous holder is the one that is cut off.
- **What remains:** The full 12 s broke seed 57806, whose fence then outlasted four terms of a few seconds. So the wait is at most half a term, and chains with terms below
  24 s keep part of the bug: `known_issue_lost_signer_file_forgets_an_extended_lease_if_terms_are_short`. The default term has 150 s.
- **Cost:** The fence after a lost disk starts to end 12 s later. `signer recover` on several wiped seats takes 12 s instead of 3 s, and gives up 3 s later.
- **Test:** `seat_that_has_lost_its_signer_file_grants_no_lease_and_stays_fenced_for_12_s`.
- **Elsewhere:** npm, C and the relayer have no such code.
