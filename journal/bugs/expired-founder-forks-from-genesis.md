# An expired founder counted as caught up at height 0

**Found by** a model tester of incident procedures.

**How it showed.** A chain had grown from one seat to three. The founder lost its disk after the trusting period, said `fenced`,
was recovered at height 0, and finalized a second chain alone.

**Cause.** Expiry worked only by dropping consensus messages, on the assumption that a node without statuses is not caught up. A
seat that is its own quorum needs none.

**Fix.** Consensus is told whether the state is trusted. If it is not, the node is not caught up, its signer is suspended, and a
recovery fails.

**Cost.** None.

**Test.** `node_is_not_caught_up_and_signs_nothing_while_its_state_is_untrusted` and
`chain_that_has_halted_for_a_trusting_period_continues_only_from_a_confirmed_block`.
