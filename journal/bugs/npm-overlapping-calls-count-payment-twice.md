# Two overlapping calls of `followLane` counted each payment twice

- **Found by:** a model tester of the clients, by reading.
- **Symptom:** In a scripted lane, a payment of half the price settled its invoice.
- **Cause:** Each call had its own position. The documentation forbade a second call, and nothing enforced that.
- **Fix:** Only the latest call applies payments, and an earlier one throws.
- **Rejected:** Refusing the second call. A program can drop an iterator without ending it, and could then never follow the lane again.
- **Cost:** None.
- **Test:** `till.test.js`: "a second call of followLane replaces the first".
