# One false denial made the service pay again

**Found by.** A review of the payer. It was a part of the known issue `order_with_another_deadline`.

**Symptom.** An order returned with another deadline after the first one. The fastest gateway denied its key, and the order was paid again although another gateway had the receipt.

**Cause.** The first complete denial ended the look-up, and also the search that followed another gateway's claim.

**Fix.** The look-up ends at the second complete denial, or 0.5 s after the first. A claimed key is searched at every gateway. If that proves nothing, the order continues, so a false claim stops no payout.

**Cost.** The look-up takes as long as the slower of the first two gateways that answer. While all but one are silent, each order waits 0.5 s. One that refuses connections costs nothing. This was not timed.

**Test.** `order_and_refund_are_not_repeated_if_only_a_slower_search_finds_their_receipts`, whose last payout succeeded without the fix.
