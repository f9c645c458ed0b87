# Full size with segments, a pipelined ledger and hosts that withhold CPU time

## Question

[The previous runs](full-size-delivery.md) missed the surge with 100 million accounts and with loss, and [those at the limits](full-size-limits.md) missed the flood, a region's failure at 100,000/s and 8 cores.
Each has had changes since, which one machine could only measure in part. How much of each miss is left? And how long does a restart with 100 million accounts take beside those machines' roofline? That needs the target's 80 machines.
