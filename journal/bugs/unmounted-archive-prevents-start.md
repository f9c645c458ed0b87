# A gateway did not start while its archive was unmounted

**Found by.** Model testers who wrote none of the product: `gateways/unmounted_archive_prevents_gateway_start`.

**How it showed.** It exited with "archive directory does not exist".

**Cause.** The check against a mistyped path ran at every start.

**Fix.** It runs only until the gateway has seen its archive.

**Cost.** None.

**Test.** `gateway_starts_without_the_directory_of_a_known_archive`.
