# A transaction above a lowered block limit blocked other senders

**Found by.** A devnet test that submits 3,000-leg transactions while `SetBlockLimit(2048)` is not yet final.

**How it showed.** The gateway refused valid transfers as `overloaded`, and a valid transaction of 2,000 legs did not execute.

**Cause.** A lower limit did not remove the transactions that had passed the check against the previous one.

- At a validator, the oldest such batch counted as half of each proposal. The ledger then removed it, so it remained the oldest.
- At a gateway, they counted as backlog for three slots after their transmission, and the queued ones consumed the send rate.

**Fix.** After each finalization, the pool drops the batches above the limit. The gateway moves such transactions from its send queue and
its unsettled batches to the waiting list, and sends them again if the limit is raised.

**Rejected option.** Skipping them only in the selection would leave them in the backlog, which controls admission, eviction and recovery.

**Cost.** A send queue is scanned once per finalization, and only if its weight exceeds its length by at least the block limit.

**Tests.** `transaction_above_a_lowered_block_limit_excludes_no_other_from_a_proposal` and
`transactions_above_a_lowered_block_limit_leave_the_backlog_until_the_limit_is_raised`.
