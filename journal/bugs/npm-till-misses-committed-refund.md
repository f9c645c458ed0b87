# An npm till with a slow clock missed a refund that had a commit certificate

- **Found by:** a model that compared the connectors with the fixes of the Rust clients.
- **Symptom:** In a scripted lane, the clock is behind, the first gateway lags, and the second is healthy. The till accepted a payment
  right after its refund was committed.
- **Cause:** It waited for one block after the newest finalized one, [as Rust had](settled-account-omitted-committed-receipt.md). Two
  further blocks can be committed, and an audit omits its own block.
- **Fix:** The audited height must be three above every gateway's.
- **Cost:** Up to two slots. With a correct clock and slots of 750 ms, the bound by time is about as late.
- **Test:** `till.test.js`: "a clock that is behind hides no refund that has only a commit certificate".
