# A client moved to another fork without freezing

**Found by.** The project's own records (L45).

**How it showed.** A client had followed one fork. Its gateway then served another, as after a restore of all validators. If the first new proof was more than one block
higher, the client followed it. A terminal kept the sequence numbers of the abandoned fork, and so skipped payments of the continuing chain.

**Cause.** A header names only its parent and its source, and the comparison with *other* gateways sees nothing if they have all changed forks, or are down.

**Fix.** `compare_known_block` asks the client's own gateway for the block at the height that the client already trusts. An equal header ends it without a signature check. Another
header goes through the usual cross-check, which freezes the earlier state with evidence of one height. A subscription does this beside its handshake, and before each message
while the gateway lacks that height, because a restored chain first trails the client and then overtakes it. A query does it after it has advanced by more than one block.

| also considered | why not |
|---|---|
| An ancestry proof after the first advancing message | The multiplexed subscription's table has advanced by then, and a caller can store it. |
| One check at the connection | The gateway of a restored chain does not have the height yet. |
| Refusing a gateway that does not answer | A gateway that started from a snapshot lacks old proofs, and a dishonest one can repeat the client's header anyway. |

**Cost.** One small request per connection, and one round trip per query that advances by more than a block.

**Open.** The verifier alone cannot see it (`distant_headers_of_two_forks`), so a gateway that withholds the block still leads a client to its fork.

**Tests.** `fork_changes.rs` of `tilbury-client`.

A model tester noted that one transient error of that request skipped the check too. It is now repeated three times (`transient_error_does_not_skip_the_comparison`).
