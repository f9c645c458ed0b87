# Open: whoever can replace an archive's index can hide a receipt from look-ups

**Found by.** The list of limits (L67). Its test is `known_issue_replaced_index_hides_a_receipt`.

**Cause.** A header commits to receipts by position. It proves that an ID is absent only to a reader of all of them.

**Options, none built.**

| option | result |
|---|---|
| Each gateway stores a hash of every shard | It needs a collision-resistant hash per bucket, which is a new layout. A new gateway could only trust the hashes, or read the whole archive. |
| Uploaders sign the shards | The same layout, and readers need a list of trusted keys that outlasts each uploader. The archives of 0.4.0 stay unsigned. |
| A denial never names archived heights | No ID could be denied on an old chain. |

With default settings, keys are looked up on the gateway's disk, and payers conclude "not paid" only from the account's counter and all its receipts.
