# One false denial repeats an order, or hides its result

**Found by.** A model tester who wrote none of the product, during the fixes: one_false_denial_repays_order.

**How it shows.** An order returned with a new deadline and without its journal. The first gateway denied its key, and it was paid again.

**Cause.** The new search ended at the first complete denial, so that a stopped spare blocks no payment. No release has this.

**Fix.** The commands also ask every gateway for its claim, for up to 0.5 s, and a claim needs every denial. The service needs every denial for 404 and 410.
Its look-up before a submission still ends at the first complete denial, because a silent spare would delay each payout.

**Cost.** A silent spare delays a new order of a command by 0.5 s, and turns the service's 404 and 410 into 503.

**Test.** `command_repeats_no_order_that_only_its_first_gateway_denies`, and the end of `order_and_refund_are_not_repeated_if_only_a_slower_search_finds_their_receipts`.
