# The status page showed 19.99 EUR as "1999 #2"

**Found by:** a model tester of the status page.

**How it showed:** A verified look-up of a payment in an asset that was added after genesis.

**Cause:** The page verified no governance proof, so the verifier knew only the genesis assets.

**Fix:** The page verifies that proof if a receipt names an unknown asset. The proof is of the state before its block, so the page
also waits until it is above the receipt.

**Cost:** Two more requests for such a look-up.

**Test:** `browser_shows_the_verified_amount_of_a_new_asset`.
