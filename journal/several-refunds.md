# Several refunds of one payment in a till

## Problem

Protocol version 4 lets a payer refund a payment in parts. Both tills stored the first refund and then ended their search, so their totals were too low.

## Design

Refunds are rows of their own, keyed by the receipt's ID, so a search that starts again counts none twice. The search continues until they add up to the payment.
A partly refunded payment therefore makes a till download its account's outgoing receipts until that record is pruned, as an accepted payment already did.

Any refund still forbids `--accept`. Accepting the remainder was rejected: a merchant who refunds all but a fee has settled that payment.

`refund_id` and `refund_amount`, and `refund` in the npm package, stay for existing programs. They now mean the first ID and the sum.

## Upgraded tills

An earlier release can have passed over a second refund. The migration restarts the search only if a payment is partly refunded and, in Rust, the stored header
has version 4. Restarting it always would turn pruned receipts into refund gaps, which block the acceptance of old payments.

## Pruning

Pruning deleted a parked payment after its first refund, so 99.00 of 100.00 could vanish from the list while more refunds were due. Both tills now keep it until it is
accepted or fully refunded. A payment of which the merchant keeps a part therefore stays listed.
