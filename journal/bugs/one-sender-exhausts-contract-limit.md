# One sender can exhaust the contract's limit (open)

**Found by.** The project's own records.

**How it showed.** Whoever holds the limit pays it to themselves, and every later payment waits for a period.

**Cause.** The limit bounds the loss from a forged chain, so it must be shared by all senders.

**Why no fix is possible.** Compare two histories. In one, unrelated customers send payments that sum to the limit. In the other,
one holder funds as many new accounts, and sends the same amounts to new addresses. The receipts are equal, so any contract treats
both alike. If it pays them all, it must delay the next payment, or break the limit. If it does not, it delays honest customers
below the limit, which is the same fault at a lower limit.

| rule | why it fails |
|---|---|
| A share of 1/k per sender or recipient | It passes the test below, but k accounts evade it for k account prices. |
| A reserve for small payments | The holder splits the amount, for one fee per part. |
| Parking at the limit, or another order | The later payments are just as unpayable. |
| A token bucket, or a shorter period | The holder gets the tokens back, and repeats. A forged chain also takes more per period. |

Only an input that the receipts lack would help: verified identities, or a fee in proportion to the amount.

**Test.** `known_issue_evm_one_sender_can_exhaust_the_rate_limit`, which is expected to fail.
