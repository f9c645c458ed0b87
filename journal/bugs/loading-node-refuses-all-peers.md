# A long first download made a node refuse every peer

**Found by** model testers of consensus and of client histories.

**How it showed.** After about 900 blocks without a ledger, a short outage left the node with no peers until a restart.

**Cause.** Nothing read the consensus queue before the ledger existed. A hello needed room in that queue, and the peer's budget
outlives its session.

**Fix.** A loading node discards consensus messages and gossip, and keeps the hello of each open session. Hellos have their own
budget.

**Cost.** Batches that were gossiped during the load are fetched again.

**Test.** `loading_node_discards_consensus_messages` and `admits_a_peer_whose_earlier_messages_fill_its_receive_queue`.
