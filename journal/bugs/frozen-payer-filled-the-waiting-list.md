# One frozen payer filled the waiting list

**Found by:** a model tester of the core.

**How it showed:** An issuer froze a payer with 4,000 transfers in flight. The idle gateway then answered `overloaded` to every other
account whose transfer had to wait for funds, until those 4,000 expired. For offline transfers, that is 7 days.

**Cause:** Transactions that had lost their funds counted against the limit of new submissions, and one sender could have all of them.

**Fix:** The two kinds have separate limits. A sender's own defunded transactions still count against its share.

**Cost:** Up to 7,424 transactions wait instead of 4,096, and each finalization checks them all.

**Test:** `sender_that_loses_its_funds_takes_no_room_from_new_submissions`.
