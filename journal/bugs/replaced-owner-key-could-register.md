# A replaced owner key could register on an exported chain

**Found by:** a model tester of the operator's tools.

**How it showed:** The holder of a leaked key got a seat under the victim's address.

**Cause:** The ceremony did not read the carried signer sets.

**Fix:** A registration needs a key that can sign for its account alone.

**Cost:** A shared account registers with a new owner key, and sets its signers after genesis.

**Test:** `rejects_an_owner_key_that_the_exported_state_has_replaced`.
