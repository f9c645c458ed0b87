# A gateway of an abandoned fork halted the continuing chain

**Found by** a model tester who wrote none of the product: `limits/abandoned_node_halts_continuing_chain`.

**How it showed.** It started with its old data, and the validators stayed `not caught up` after it had stopped again.

**Cause.** The longer fork's attestations are valid for the same set. A validator takes them for a later state that it lacks, and the keys that signed
both forks find their signatures above their watermarks.

**Fix.** Each handshake reports the node's last final block and its operator's trusted block. The node with the longer chain compares them with its
history, and refuses the session before any message. Two validators compare only trusted blocks.

**Cost.** A header is read for each handshake, and sessions start only once the stores are open. A validator of the abandoned fork still stops the
others until they have run `node --trust-block`. So does a node of 0.4.0, or one that lies about its blocks.

**Test.** `nodes_of_a_longer_abandoned_fork_stop_no_validator_of_the_confirmed_chain`.

**Wrong guesses and rejected options.** Forgetting a proven height once the sync has found the fork comes too late, because the fence is already
stored. Refusing every node of another fork would let a restored founder continue its fork, where a returning validator fences it today. Only
operators know which fork is the abandoned one.
