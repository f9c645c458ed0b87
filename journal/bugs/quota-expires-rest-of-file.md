# A rate quota expires the rest of a payment file

**Found by.** Model testers who wrote none of the product: `repro/open/` gateways/quota_expires_rest_of_payment_file.

**How it shows.** 16,400 rows at 200 per second ended with unpaid rows.

**Cause.** The first part overdrew the quota for longer than the second was valid, and the payer never saw the refusals.

**Fix.** It learns of them after 20 retries, and signs again if the run has already paid a part.

**Cost.** An overload now prints warnings.

**Test.** `file_continues_after_a_part_has_expired_behind_its_own_quota`.
