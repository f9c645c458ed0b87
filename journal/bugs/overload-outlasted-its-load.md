# An overload of the links stopped finality beyond the end of the load

**Found by** a model tester who wrote none of the product: overload/growing_proposals_halt_chain, stall_backlog_collapses_finality,
full_links_collapse_finality.

**How it showed.** On 5 Mbit/s links, finality stopped for over 10 minutes after a surge of 30 s.

**Cause.** Every control took a stall for an outage. Proposals grew during it, gateways admitted more, late batches were not measured, and each
missing batch was requested from three peers. A gateway also forgot its congestion whenever late blocks closed its window.

**Fix.** Proposals that fail to end a stall are halved. While the links are full, a stall extends no backlog, and each batch is requested once. Late
blocks count during a recovery too, and a congestion lasts until the queue is empty.

**Cost.** On full links, a silent peer delays a batch by 1.5 s. Two late blocks after an outage lower the limit until it has grown back.

**Test.** `proposals_that_do_not_end_a_stall_are_halved_until_a_finalization`, `congested_fetches_ask_one_peer_at_a_time_for_each_batch`.

**Remainder.** stall_backlog_collapses_finality now drains its backlog, but its longest gap was 3.2 s and 6.1 s in two runs on a
busy machine, against a limit of 5 s. The probable cause, which no trace has confirmed, is the floor of 4,096 for the first proposals:
`known_issue_first_proposals_after_an_outage_ignore_slow_links`. The two simulator tests of slow links were not run without the fix.

A later trace of that case, on a busy machine, had gaps of 3.3 to 4.3 s throughout the 50 s of the backlog, and not only at its start. The block limit was 5,000 to 7,000,
and a block took about 1.5 s. In the first 10 s the recovery's window grew to 22,540, because it follows the ledger's time and ignores a single late block. So the next
things to try are a window that does not grow after a late block, and a floor below 4,096. Neither was built. Another run had a gap of 7.1 s, at a load average of 320.
