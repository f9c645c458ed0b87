# A reserve in the contract's rate limit

## Problem

The limit bounds the loss from a forged chain, so all senders share it. In 0.3.0, whoever held that amount could pay it to themselves, and every
later payment waited for a period. One large customer did the same without intent.

## What no contract can do

Compare two histories. In one, unrelated customers send payments that sum to the limit. In the other, one holder funds as many new
accounts, and sends the same amounts. The receipts are equal, so any contract treats both alike. If it pays them all, it must delay the
next payment or break the limit. If it does not, it has the same fault at a lower limit. Only verified identities, or a fee in proportion to the
amount, would separate them. A contract can only raise the number of accounts that are needed, which governance can then freeze.

## Options

| rule | result |
|---|---|
| Half of the limit per sender | Two accounts evade it. Each new sender costs a storage slot of 22,100 gas, on top of 16,000 per payment. Not built. |
| A reserve for small payments | One account splits its amount. |
| Parking at the limit, or another order | The later payments are just as unpayable. |
| A token bucket, or a shorter period | The holder gets the tokens back, and repeats. A forged chain also takes more per period. |
| **A reserve with a quota per sender** | The last quarter of the limit goes to each sender in amounts of at most 1% per period. The excess is parked, so the lane continues. |

Senders are counted only within the reserve, so a payout at usual volumes writes no further slot. The quota's periods are fixed, which
needs one slot per sender: exhausting the reserve takes 25 accounts, or 13 across a period's boundary. `retryPayment` never uses the reserve,
because a parked payment does not store its sender. A single payment above three quarters of the limit is parked as `AboveLimit`, and needs a higher limit or the administrator's `redirectPayment`. Paying it into an
empty window would let one sender stop any idle lane again, and a reserve on top of the limit would break the bound that the administrator has set.

| build | code size (limit 24,576) | gas for each of 20 payments (test limit 16,240) |
|---|--:|--:|
| 0.3.0 | 23,659 | about 16,100 |
| quota checked before the transfer and stored after it | 24,603 | not deployable |
| checked and stored at once, so a failed transfer uses quota | 24,520 | 16,423 |
| the reserve's rules behind one comparison, and no overflow checks in the window's sums | 24,439 | 16,032 |

The tests are `evm_one_sender_cannot_exhaust_the_rate_limit` and `evm_sender_takes_only_its_quota_from_the_reserve_by_split_payments_and_retries`.
