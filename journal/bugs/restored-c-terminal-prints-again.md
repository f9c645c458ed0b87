# The C example printed payments again from a restored state file

- **Found by:** a model tester who wrote none of the product: `libraries/restored_c_terminal_prints_payments_again`.
- **Symptom:** It printed 1, 2, 3, 2, 3.
- **Cause:** The state file was its only memory.
- **Fix:** `tilbury_sign_position` and `tilbury_check_position` expose the gateways' positions. The example asks all gateways at its start, and exits with the
  sequence number from which to continue. Its counter is the number of processed payments, and its secret has a file of its own, so the state's format is
  unchanged.
- **Rejected:** Publishing between the save and the print would widen the window in which a crash loses a line from microseconds to a round trip. A marker file
  misses the rollback of a whole disk.
- **Cost:** One request after each page of payments, and up to 5 s per hung gateway at a start.
- **Tests:** `scripts/check-c-library`: "stops with a restored state file".
