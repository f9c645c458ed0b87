# How a recipient learns of a hold

Webhooks reported a capture, but no placement, release or expiry. The cause was in the ledger: those receipts are all in the holder's outgoing stream, so a recipient could follow only a hold whose ID it knew,
and nothing proved that it had missed none.

The options were compared from the code, and only the last was built.

| option | why it lost |
|---|---|
| The terminal polls the holds that it has requested | It misses a cash pick-up and every other hold without a request, and costs a poll per open hold. |
| Gateways index holds by recipient | No counter proves such a list complete. |
| Notices in the recipient's lane | Released terminals and the contract refuse a lane's receipt that is no payment. |
| Notices in a reserved lane | Released statements read every lane of an account. As payments of zero they would pass, but would look paid. |
| Notices in the recipient's outgoing stream | For one fee, a stranger could add a receipt that gateways prune before the next payroll, which then needs `--accept-history-gap`. |
| **The outgoing stream of a keyless account derived from the recipient** | |

That stream needs no new index, proof or message, and no released client reads it.

**Memory.** A notice account is permanent, so it must not be free. It is free once per existing account, and otherwise costs the account price. A hold for a notice account has no notices, or each free one would allow the next.
One account per lane would spare a pump the notices of the other pumps, but would allow 256 free accounts per price.

**The address is a hash.** With an invertible mapping, an attacker could choose the recipient whose notices go to a victim's stream.

**Cost.** Each step of a hold writes one more receipt and account. A leg of a hold keeps its weight of 16 transfers.

**The webhook** uses the stream as its queue, through a second subscription, and stores only a position. Storing notices beside the payments would have needed gaps, pruning and restore rules for records that move no money.
Its bodies have no `amount` or `reference`, so a receiver written for 0.3.0 that ignores `event` cannot book a hold as a payment.
