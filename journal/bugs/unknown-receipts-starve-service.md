# Reads of unknown receipts starve the service

**Found by.** Model testers who wrote none of the product: `repro/open/` leads/unknown_receipt_reads_starve_service.

**How it shows.** 100 reads per second made refunds time out.

**Cause.** Each held one of 128 shared permits for 5 s of retries.

**Fix.** A read searches twice and waits for a later block without a permit. Orders have permits of their own.

**Cost.** None.

**Test.** `reads_of_unknown_receipts_do_not_exhaust_the_service`.
