# The service refunds more than the payment

**Found by.** Model testers who wrote none of the product: `repro/open/` leads/service_refunds_payment_twice.

**How it shows.** The payment was archived and its refund pruned. With a new deadline, 160 of 100 USD were refunded.

**Cause.** A denial of the refund's key counted whatever blocks it covered.

**Fix.** The denial must start at the payment's block. For earlier blocks, the service bisects its outgoing stream to that block and reads
every receipt from there. A pruned one gives 409 `history_gap`. Reading the customer's lane would be shorter, but misses redemptions and
cancellations, and restricted gateways forbid it.

**Cost.** A refund of a payment older than the key index reads the account's receipts of that interval, which can exceed the timeout for a
busy account.

**Test.** `order_and_refund_are_not_repeated_if_only_a_slower_search_finds_their_receipts`.
