# The protocol page said that every header has version 1

**Found by:** a model tester of earlier scripts.

**How it showed:** A light client that was written from the page refuses every header of a new chain.

**Cause:** The table was not updated for version 2.

**Fix:** It gives the rule, and says that a verifier accepts any `protocol_version` and `extension_hash`.

**Cost:** Such a client must drop its check.

**Test:** None for the text. The version 2 and 3 vectors have such headers.
