# An outage of 2 s aborted `replay`

**Found by.** Model testers who wrote none of the product: `environment/short_outage_aborts_replay`.

**How it showed.** A run of many hours had to start again.

**Cause.** It shared the gateways' three quick retries.

**Fix.** After one quick request that checks the location, each request retries for 10 minutes.

**Cost.** None.

**Test.** `upload_to_a_bucket_has_a_checksum_and_can_outlast_an_outage`.
