# The ceremony accepted a damaged export

**Found by:** a model tester of the operator's tools.

**How it showed:** One flipped bit gave a holder 43,049,796.41 USD instead of 100,123.45 on the new chain.

**Cause:** The file had no checksum, and its stated supplies were discarded.

**Fix:** Format 2 ends with a hash. In both formats the balances must sum to the supplies.

**Cost:** 0.2.0 cannot read a new export.

**Test:** `damaged_file_is_refused`.
