# One sender got the transfers of all others refused

**Found by** a model tester who wrote none of the product: overload/payroll_blocks_delivery_of_other_senders and four more cases.

**How it showed.** Small senders got `overloaded` during a payroll, after bursts, and next to a sender that used several gateways, large transactions
or no funds.

**Cause.** The share rule refuses the largest sender first only while there is room, and each of these overshoots the limit. The token bucket forgot a
debt above two bursts, and delayed transactions became ready without room.

**Fix.** The largest sender's weight does not count against much smaller ones. A debt is owed in full, and delayed transactions wait for room. A rise of the round trip still causes refusals:
a longer queue at the start of a congestion would hide it, but would also delay the refusals on links that are full.

**Cost.** Small senders wait behind a backlog of up to 4 more blocks instead of being refused.

**Test.** `backlog_of_one_large_sender_does_not_exclude_a_small_one`, `borrowed_tokens_are_owed_in_full`,
`delayed_transactions_stay_delayed_while_the_ready_ones_wait`.
