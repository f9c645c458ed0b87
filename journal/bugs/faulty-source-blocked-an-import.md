# One faulty receipt source blocked the others

**Found by:** a model tester of the core.

**How it showed:** The first source claimed 2^20 receipts in a block, and sent one every 5 s.

**Cause:** The timeout applied to a page, and a block is verified only when it is complete.

**Fix:** Sources take turns of 10 s. The turn doubles while no block arrives, so a slow link still makes progress.

**Cost:** A block that is incomplete at the end of a turn is downloaded again.

**Test:** `source_that_never_completes_a_block_yields_to_the_next`.
