# A run that is killed before it sends leaves no due rows

**Found by.** A review of the payer, as a known issue with an expected failure.

**How it shows.** A row that was paid by hand after the kill was paid again by the rerun.

**Cause.** Only the end of a run, or its first transaction, recorded that the batch was due. `transfer --file` even waited for a gateway before it opened the
journal.

**Fix.** Each run that compares with other batches stores its start in `run_starts` before its first request, and deletes it with its result. A later run turns
a remaining start into due rows.

**Rejected.** Marking the batch as due at its start. The run would then compare itself with concurrent batches, and refuse equal payments under two names.

**Cost.** One more commit of the journal per batch, and two for a file. A file is parsed twice, so that an invalid one leaves no start.

**Test.** `row_that_was_paid_by_hand_after_a_kill_at_any_step_is_not_paid_again`,
`row_that_was_paid_by_hand_after_a_kill_during_the_first_request_is_not_paid_again`.

**npm, C and the relayer.** They compare no batches.

**A model tester of the fix found** that a file's early start did not cover its refund rows, which are batches of their own. Test:
`start_of_a_file_without_its_rows_covers_its_refund_rows`.
And a file in an asset that the machine did not know yet counted as invalid: `outage_records_the_start_of_a_batch_whose_asset_is_not_known_yet`.
