# A small `max_receipt_bytes` silently disabled imports

**Found by.** Model testers who wrote none of the product: `disks/small_receipt_limit_disables_import`.

**How it showed.** With 500 MB, none of 0.1 MB was imported.

**Cause.** The margin of two segments exceeded the limit.

**Fix.** A segment is at most an eighth of the limit.

**Cost.** None.

**Test.** `size_limit_below_two_default_segments_permits_an_import`.
