# A full key quota blocks the service's captures

**Found by.** Model testers who wrote none of the product, during the fixes: full_key_quota_blocks_service_capture.

**How it shows.** Every capture got 503 until the hold had expired.

**Cause.** It had a random key, only to identify its receipt.

**Fix.** It has none; the transaction's ID identifies the receipt.

**Cost.** None.

**Test.** `capture_uses_no_idempotency_key`.
