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

**No fix covers a new gateway.** It trusts only headers, and a `receipts_root` says nothing about the IDs of receipts that it has not read. So it must read all of them, trust a party that has, or
deny nothing. At the 137,000 transfers per second of `replay` in docs/archive.md, reading takes 53 minutes per day of a chain with 5,000 per second, and over two months for five years. The
archives of 0.4.0 have no signer to trust, and a secret for a keyed checksum would be a new setting, which protects no default. The default archive is on the gateway's own disk, where whoever replaces
it can replace the gateway's other files too.
