# A gateway served another chain's receipts

**Found by:** a model tester of the operator's tools.

**How it showed:** After a new chain started with the old `receipts/`, old payments were final and new ones `unknown`.

**Cause:** The store had no identity, and ignores the heights that it has.

**Fix:** `receipts/chain-id` names the chain. A store without that file is adopted only if its last timestamp is a slot that its
height can have. Receipts from the abandoned side of a fork of the same chain are not recognized, so the runbook's empty data
directory is still needed there.

**Cost:** One new file.

**Test:** `receipts_of_another_chain_are_refused`.
