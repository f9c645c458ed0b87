# One wrong answer of a gateway aborted the relayer

**Found by.** A model tester of the connectors.

**How it showed.** A page with a genuine `set-signers` receipt ended the process with "a receipt has at most 201 bytes".

**Cause.** The conversion to calldata asserted the size of an unverified receipt. Governance receipts, which were added
later, are larger.

**Fix.** `fetch_payments` accepts only successful transfers to the lane, numbered from the contract's next sequence number.

**Cost.** None.

**Test.** `evm_relayer_survives_an_oversized_receipt`.
