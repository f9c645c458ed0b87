# The C example never refused a high position if its first gateway went down

- **Found by:** a model tester of the clients, by reading.
- **Symptom:** The first gateway refutes the position and goes down. The program runs on, although the second refutes it at every block.
- **Cause:** Only the first refuting gateway could give the verdict, at its next turn.
- **Fix:** Any refutation decides, once every gateway has had a turn since the first.
- **Cost:** None.
- **Test:** `scripts/check-c-library`, the fault `stopping`.
