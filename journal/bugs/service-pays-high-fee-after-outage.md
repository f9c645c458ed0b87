# The service pays a high fee after an outage

**Found by.** A model tester who wrote none of the product, during the fixes: service_pays_high_fee_after_outage.

**How it shows.** An order that had waited through an outage paid a fee that needs `--accept-high-fee`.

**Cause.** It was checked against the fees from before the outage.

**Fix.** The transaction carries the limit in `max_fees`, so the ledger enforces it.

**Cost.** One limit per transaction.

**Test.** `order_that_was_checked_against_outdated_fees_pays_no_high_one`.
