# One peer without a vote key kept a validator from catching up

**Found by.** A model tester of the core.

**How it showed.** During a partition, a peer offered a snapshot at height 1,000,000, and answered the request for handoffs with
one fragment every 3 s. With three honest peers connected again, the validator was at height 10 of 605 after 75 s.

**Cause.** Honest peers lack the handoffs of terms that do not exist, so only the liar's attempt remained, and each fragment
renewed its silence timeout. The chunks of a snapshot had probes that let another peer take over; the check of the offer had none.

**Fix.** After 4 s without a verified response, the check asks all other peers for their inventories. A peer whose chain is lower
than the offer, and from which the node can make progress, takes over. A deadline was rejected, because a page of handoffs can
take any time on a slow link. The probes of the chunks had two gaps of the same kind: they skipped peers that offered only blocks,
and peers that had been silent earlier in the sync.

**Cost.** None for honest peers.

**Test.** `false_offer_with_trickling_handoffs_is_overtaken_by_a_peer_that_connects_later`.
