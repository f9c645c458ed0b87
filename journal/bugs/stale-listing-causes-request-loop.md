# Lagging listings caused a loop of requests

**Found by.** Model testers who wrote none of the product: `environment/stale_listing_causes_request_loop`.

**How it showed.** 4,500 requests instead of 198.

**Cause.** Each successful round was followed at once by the next.

**Fix.** Only a round that has advanced is. The case now has 240 requests.

**Cost.** None.

**Test.** `listing_that_lags_behind_the_uploads_causes_no_loop_of_requests`.
