# The status page called every refusal "unavailable"

**Found by:** a model tester of the status page.

**How it showed:** `pruned` and `rate_limited` read "Gateway unavailable" under a Live badge, a failure of `/v1/seats` made the
whole page unavailable, and a gateway without any validator was "Syncing".

**Cause:** All failures shared one handler.

**Fix:** Each refusal has its own text, and `pruned` is not retried. The seats and the blocks below a snapshot are optional. A
gateway whose seats are all disconnected is "Disconnected".

**Cost:** None.

**Test:** `browser_shows_only_true_verdicts` and `browser_shows_only_true_health`.
