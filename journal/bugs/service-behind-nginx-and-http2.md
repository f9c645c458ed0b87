# nginx delays the feed, and HTTP/2 allows 200 payouts

**Found by.** Model testers who wrote none of the product: `repro/open/` environment/nginx_delays_service_feed and
http2_connection_allows_200_payouts.

**How it shows.** The feed was silent for minutes. One connection carried about 100 payouts per second.

**Cause.** The defaults of nginx's buffering and of hyper's stream limit.

**Fix.** The feed sends `X-Accel-Buffering: no`, and the limit is `--max-pending`.

**Cost.** None.

**Test.** `feed_disables_proxy_buffering_and_http2_allows_every_pending_request`.
