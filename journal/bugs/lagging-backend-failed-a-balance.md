# A lagging backend made every balance fail

- **Found by:** a model tester who wrote none of the product. 0.4.0 did not fail in that setup.
- **Symptom:** With a balancer that splits concurrent requests, and a lag of 1.5 s, `balance` failed 10 of 10 times with "never of one block".
- **Cause:** The client compared only the latest record with the latest proof of holds, 16 times without a delay. Those always came from different backends.
- **Fix:** It keeps every answer by height, and continues for its retry timeout. Held amounts apply between two records with the same counter, so the query ends when the lagging backend
  reaches the first record's block.
- **Cost:** Such a query lasts as long as the lag. npm, C and the relayer read no held amounts.
- **Test:** `balance_waits_for_a_backend_whose_proof_of_holds_lags`, which failed before.
