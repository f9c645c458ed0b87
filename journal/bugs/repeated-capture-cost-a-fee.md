# A capture that was repeated at once cost a second fee

**Found by.** `scripts/check-remittance-example`, once in seven runs: the merchant had 1 KES too little. That run's receipts were not kept. The test below shows the same second transaction in three of three runs without the fix.

**Cause.** A header commits to the state after its parent, so the proof of the block with the capture still shows the hold as open. The service accepts a recent proof before a capture,
and sent another, which failed with `unknown_hold`.

**Fix.** The service remembers the last 4,096 holds that it has ended, and reads their present state. Waiting for a later block before every capture would add a slot to each.

**Open.** Another replica, or the command, does not know that list, and can still pay the second fee. Nothing is captured twice.

**Test.** `immediate_repetition_of_a_capture_sends_no_transaction`.
