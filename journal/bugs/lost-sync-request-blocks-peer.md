# Simulated nodes missed the catch-up limit after lost requests or pruning

**Found by.** The project's own sweeps: seeds 4104282, 4296153, 4524656 and 91000163.

**How it showed.** A node with a wiped log was not active 6 s after its last fault.

**Cause.** In three seeds, message loss left a request open at every peer. Only idle peers took a hedged request, so the sync
waited for the 4 s silence timeout. In the fourth, all peers pruned a block during its download. The node asked ten of them in
turn, for 2 s, and its next sync looked for the same blocks again before it asked for a snapshot.

**Fix.** A peer answers in order, so an answer to a later request shows a loss. While a query has no free peer, each silent peer
gets an inventory request every 500 ms. On a slow link that answer queues behind the data, so nothing is sent twice. The silence
before a loss still counts towards the timeout, so a peer that answers only probes holds no sync. A query that n peers lacked goes
to n peers at once, and a sync whose verified blocks have vanished continues with a survey.

**Cost.** Up to eight small requests per silent peer and sync.

**Test.** `lost_request_to_the_only_peer_costs_one_hedge_delay` loses each request of a sync in turn. Also
`peer_that_answers_only_loss_probes_times_out`, `blocks_that_every_peer_prunes_during_their_download_cost_few_round_trips`, and
the four seeds.

**Wrong guesses.** That all four seeds had one cause. And that a peer with a lost request could simply be used again: one that
withheld some blocks then cost 1,300 ms where the existing test allows 800, so it is now asked last.
