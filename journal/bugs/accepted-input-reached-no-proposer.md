# What a gateway had accepted reached no proposer

**Found by** a model tester who wrote none of the product: validators/gateway_behind_yielding_seat_pays_nothing,
rotation/accepted_evidence_is_never_resent.

**How it showed.** A transfer expired at a gateway whose only peer yielded its turns. Evidence was lost when the validators restarted.

**Cause.** Nobody forwards a broadcast, and evidence was broadcast once.

**Fix.** A gateway with few seated peers uses a relay. Every node repeats evidence until it takes effect.

**Cost.** One more hop for such a gateway.

**Test.** `gateway_with_one_seated_peer_sends_a_small_batch_through_it`, `gateway_repeats_accepted_evidence_that_no_block_holds`.
