# Loading a snapshot dropped accepted transfers

- **Found by:** a model tester of the fixes, by reading.
- **Symptom:** A gateway forgot part of a funded sender's backlog while it loaded a peer's snapshot.
- **Cause:** To save memory, the node releases its accounts before the load. The mempool went on checking funds, found none, and moved
  the backlog to the list of waiting transactions, which holds 4,096.
- **Fix:** Without accounts, a gateway accepts, settles and sends nothing.
- **Cost:** The backlog waits for the load.
- **Test:** `backlog_of_a_funded_sender_outlasts_the_load_of_a_snapshot`.
