# An edge kept every copy of a resubmitted payroll

**Found by.** Model testers who wrote none of the product: `gateways/edge_retains_accepted_transactions`.

**How it showed.** One client's repeats took 2.9 GiB in a stall.

**Cause.** Each request started a task with the decoded transaction, outside every limit.

**Fix.** They are encoded, deduplicated by ID and budgeted: 90 MiB after 887 repeats. A repetition that reaches no gateway is retried for 30 s, also
at the first gateway; a tester had seen 50 transactions lost when both restarted.

**Cost.** A fourth pool. Beyond it, only the payer repeats a transaction.

**Test.** `edge_retains_and_repeats_one_copy_of_a_resubmitted_transaction`.

**Timing.** All fixes of gateways and edges together (c71883b4) against their base (0e412a2c), alternately, with `bench --validators 4 --standby 0 --gateways 2 --edges 2
--terminals 2000 --rate 20000 --duration-s 20` on 32 idle cores:

| | p50 (ms) | p99 (ms) | CPU (s) |
|---|---|---|---|
| before | 1,255; 1,254; 1,260 | 1,941; 2,077; 1,840 | 259; 244; 248 |
| after | 1,268; 1,264; 1,246 | 2,155; 2,288; 1,856 | 245; 241; 246 |

The p99 was higher in all three pairs, by 16 to 214 ms, all of it before the transfer's slot. The three highest values are those of the runs whose chain was one
block lower after 8 s, so the start of the cluster may explain them. No longer runs have tested that. Restricted access was not timed.
