# The local clock expires an executed hold or quote

**Found by.** Model testers who wrote none of the product: `repro/open/` payers/paid_quote_reported_as_expired and
placed_hold_reported_as_deadline_passed, and leads/unserved_receipts_make_executed_orders_look_unused.

**How it shows.** A retry just after the limit, or without the receipts, got `quote_expired`, `expired` or `deadline_passed`.

**Cause.** Neither a later block nor the history was read.

**Fix.** An expiry needs a final block after the limit, and with a journal every receipt before it. Payment requests had the same mistake.

**Cost.** An expired order waits for a present block, and for up to 10 s if the clock is ahead.

**Test.** `retry_at_the_expiry_waits_for_the_last_block_that_can_execute_the_order`, `expiry_is_reported_only_with_every_receipt`.
