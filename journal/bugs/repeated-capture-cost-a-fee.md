# A capture that was repeated at once cost a second fee

**Found by.** `scripts/check-remittance-example`, once in seven runs: the merchant had 1 KES too little. That run's receipts were not kept. The test below shows the same second transaction in three of three runs without the fix.

**Cause.** A header commits to the state after its parent, so the proof of the block with the capture still shows the hold as open. The service and the command accept a recent proof before a capture,
and sent another, which failed with `unknown_hold`.

**Fix.** `fetch_hold_for_end` asks the gateway of that proof whether a later block has the hold's end receipt, and then reads the present state. Waiting for a later block before every capture would add a slot to each.
The service also remembers the last 4,096 holds that it has ended, because its next gateway can lag. That was the first fix, and it missed other replicas and the command.

**Cost.** One more round trip per capture or release, not timed. Two attempts that overlap, or whose second gateway lags, still pay a fee each, as two attempts of a payment do
(`known_issue_overlapping_captures_cost_two_fees`).

**Test.** `immediate_repetition_of_a_capture_sends_no_transaction`. With the first fix alone, its second replica and its command make it fail.
