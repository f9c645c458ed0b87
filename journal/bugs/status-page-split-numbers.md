# The status page split numbers across lines

**Found by:** a model tester of the status page.

**How it showed:** At 320 and 390 pixels, the fee 0.01 read "0.0" above "1".

**Cause:** `overflow-wrap: anywhere` applied to numeric cells. The layout test forbade any horizontal overflow, which this rule
satisfied.

**Fix:** Only addresses and states wrap anywhere, and a table that does not fit scrolls within its card.

**Cost:** A wide table needs scrolling on a phone.

**Test:** `checkLayout` in the browser tests.
