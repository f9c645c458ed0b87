# A benchmark that sends what users send

`bench` sent single unkeyed transfers, all to terminals. Users send keys, invoices and multi-leg transactions, and most recipients have no terminal.
The first runs of `--mix national` found [two costs](slot-critical-path.md#the-next-bottlenecks) that the old load hid: an invoice payment cost three keyed
transfers, and each leg counted as a signature in the capacity.

The shares of the largest payer and payee come from published figures of UPI. The other shares are guesses that put load on every path.

| question | choice | rejected |
|---|---|---|
| Latency without a terminal | The payer looks up the block, and the gateways' traces say when it was final. It has its own key in the report | Counting it in `latency_ms`, which would improve that figure by leaving out the push and the verification |
| A custodian's send time | When it sends the transaction | When its customer asked, which measures the custodian's 20 ms |
| Retries of `overloaded` | As the SDK does, in the national mix | In every mix: the overload scenarios would then offer more than their rate, and count no refusals |
| Rates that one machine cannot sign | Presigned requests through the gateway's API, with every receipt looked up. The generator took 0.8 cores at 500,000/s, against 14.5 µs per transfer through the SDK | Injecting batches inside the gateway, as the prototype did, which skips admission |
| Keys of uniformly drawn recipients | Two point additions from three tables, and one shared inversion | A fixed pool of recipients, which would fit the validators' caches |

A presigned transaction cannot know when the measurement starts, so it has the longest validity, and the run fails if it starts over 230 s later.
