# The status page showed healthy seats for a dead gateway

**Found by:** a model tester of the status page.

**How it showed:** Every card but "Seat health" was marked as out of date.

**Cause:** The card lacked the class of the live cards, and kept its last rows.

**Fix:** It has the class, and says that the health is unknown once a request fails.

**Cost:** None.

**Test:** `browser_shows_only_true_health`.
