# A hung spare gateway delayed every payment of an npm till with a gap

**Found by.** A model tester of the connectors.

**How it showed.** Payments were 5 to 10 s late, and invoices 9 s too short.

**Cause.** The search for gaps ran in the main loop, and the audit was dated after it.

**Fix.** Searches run in the background, and an audit has its arrival time. Two requests can now overlap, so a page whose
anchor is no longer the finalized header is verified against the state from which it was requested.

**Cost.** None.

**Test.** `till.test.js`: "payments between gaps arrive, and a hung spare gateway delays no payment".
