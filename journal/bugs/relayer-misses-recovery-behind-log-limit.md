# A relayer never found a recovery if its node limited the range of logs

**Found by.** The project's own records.

**How it showed.** After an outage that was longer than the limit, the relayer kept its fork, and froze the recovered
contract again.

**Cause.** It asked for all blocks since its last search at once, so each refusal made the next range longer.

**Fix.** It halves a refused range, doubles one that succeeded, and keeps its progress.

**Cost.** More requests after an outage. If the node serves no logs at all, the relayer needs a restart, and says so.

**Test.** `evm_relayer_finds_a_recovery_although_its_node_limits_the_range_of_logs`.
