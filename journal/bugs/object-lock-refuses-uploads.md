# A bucket with an object lock refused every upload

**Found by.** Model testers who wrote none of the product: `environment/object_lock_refuses_every_upload`.

**How it showed.** Nothing was archived behind a proxy that enforces AWS's documented rule.

**Cause.** No upload had a checksum header.

**Fix.** Each has a SHA-256 checksum. This was not tried on AWS.

**Cost.** None: the signature already needs that hash.

**Test.** `upload_to_a_bucket_has_a_checksum_and_can_outlast_an_outage`.
