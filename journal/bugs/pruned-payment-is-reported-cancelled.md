# A cancellation hides the pruned payment before it

**Found by.** The model test of orders, when it was first run.

**How it shows.** Seed 165: a paid exchange was `cancelled` on a machine that had only the cancellation's receipt.

**Cause.** A cancellation under a later key was accepted without the keys before it.

**Fix.** That gives `missing_receipts`.

**Cost.** None.

**Test.** `every_reported_outcome_of_an_order_agrees_with_the_ledger`.
