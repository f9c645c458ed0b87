# One unreadable backlog ended a whole multiplexed subscription

**Found by.** Model testers who wrote none of the product: `gateways/archived_backlog_stops_other_streams`.

**How it showed.** Other merchants' payments were up to 10 s late.

**Cause.** Every error of a read but `pruned` ended the session.

**Fix.** That stream is retried alone every 2 s.

**Cost.** The client learns of it only when an audit of that account times out.

**Test.** `unreadable_backlog_stops_no_other_stream`.
