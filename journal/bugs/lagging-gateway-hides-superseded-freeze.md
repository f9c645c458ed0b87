# A lagging gateway makes an interrupted freeze count as a new one

**Found by.** A model tester who wrote none of the product, during the fixes: lagging_gateway_hides_superseded_freeze.

**How it shows.** `freeze` exited with 0, and the holder could pay.

**Cause.** The audit preceded the unfreeze.

**Fix.** An interrupted setting resumes from the present state.

**Cost.** It waits for one block.

**Test.** Only the tester's script.
