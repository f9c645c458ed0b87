# Two actions with one name and deadline both report success

**Found by.** A review of the payer, as a known issue with an expected failure.

**How it shows.** Two machines sent different staking actions under one `--batch` and `--deadline`. One executed, and both reported success.

**Cause.** The receipt of such an action omits its arguments, and its ID had only the name and the deadline. Each journal took it for that of its own attempt.

**Fix.** The key's deadline has a checksum of the action also with `--deadline`, as default deadlines did. The transaction still expires at the caller's
deadline. A retry without a journal is now recognized too.

**Rejected.** A second leg whose receipt has the transaction's ID. The ledger permits no other leg beside these actions.

**Cost.** The key lasts up to 18.2 h longer, so such a `--deadline` can be at most 14 days ahead. Release 0.4.0 answers `conflict` to the retry of such an
order. Two actions share a checksum with a probability of 2^-16.

**Test.** `action_that_loses_a_race_for_its_name_and_deadline_is_a_conflict`, `action_that_release_0_4_has_sent_with_a_deadline_is_not_taken_for_another`.

**npm, C and the relayer.** They send no such actions.
