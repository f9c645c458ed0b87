# An edge's absent gateway ended a whole multiplexed subscription

**Found by.** The README listed it as a regression of `edge-denies-receipt-of-absent-gateway.md`.

**How it showed.** One gateway of an edge was down, and the other lacked one stream's backlog. The feed delivered none of its other streams.

**Cause.** The read failed with `not_caught_up`, which ended the session.

**Fix.** That stream is retried alone every 2 s, as after `internal` and `overloaded`. The bug was in the server; npm, C and the relayer are unchanged.

**Cost.** The client changes servers for such a backlog only when an audit of that account times out.

**Test.** `backlog_whose_only_holder_is_down_stops_no_other_stream`.
