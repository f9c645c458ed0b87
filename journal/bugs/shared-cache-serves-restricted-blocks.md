# A caching proxy served restricted blocks without a token

**Found by.** Model testers who wrote none of the product: `environment/nginx_cache_serves_restricted_blocks`.

**How it showed.** For an hour after a peer's read, anyone got the block.

**Cause.** The answer had `max-age` without `private`, and nginx ignores RFC 9111, section 3.5.

**Fix.** A restricted server adds `private`.

**Cost.** Proxies no longer cache its handoffs.

**Test.** `restricted_server_forbids_shared_caches`.
