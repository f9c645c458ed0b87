# An earlier database's webhook position suppressed deliveries

- **Found by:** a model tester of terminals and the bridge, and one of operator tools.
- **Symptom:** On a new lane or chain at the same path, payments 1 to 3 were never delivered.
- **Cause:** The file held a bare number.
- **Fix:** It names its chain, account and lane. A position of another lane, or above the counter, restarts at 1, and a new
  database resets a bare number.
- **Cost:** Deliveries can be repeated after such a change.
- **Test:** `position_of_an_earlier_database_suppresses_no_delivery`.
