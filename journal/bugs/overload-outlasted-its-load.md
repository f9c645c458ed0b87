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
`known_issue_first_proposals_after_an_outage_ignore_slow_links`.

A later trace of that case, on a busy machine, had gaps of 3.3 to 4.3 s throughout the 50 s of the backlog, and not only at its start. The block limit was 5,000 to 7,000,
and a block took about 1.5 s. In the first 10 s the recovery's window grew to 22,540, because it follows the ledger's time and ignores a single late block. So the next
things to try are a window that does not grow after a late block, and a floor below 4,096. Another run had a gap of 7.1 s, at a load average of 320.

**Attempts.** Both were built, and run in the simulator: 7 seats with 5 Mbit/s, a pause of 30 s, and seeds 0 to 5 at 1,700 and at 2,500 transfers/s.

| variant | longest later gap | runs with a gap over 5 s | final transfers at 2,500/s |
|---|--:|--:|--:|
| unchanged | 13.6 s | 6 of 12 | 70,000 to 143,000 |
| the window does not grow after a late block | 11.8 s | 5 of 12 | 69,000 to 116,000 |
| during a recovery, proposals shrink to 70% after two late blocks, down to 256 | 10.4 s | 5 of 12 | 69,000 to 121,000 |
| the same after each late block | 4.1 s | 0 of 12 | 66,000 to 86,000 |

Only the last works, and it was not kept. Its limit can fall below one batch, and the blocks are then empty. On ordinary links, the first blocks after a stall are also late at
every validator that was paused or lacks CPU time, so it would shrink the blocks that must drain the backlog. No machine was idle enough to measure that with 45 seats.
[`slow-link-proposal-limit.patch`](../patches/slow-link-proposal-limit.patch) has it. `known_issue_first_proposals_after_an_outage_pause_finality_on_slow_links` shows the remainder.
