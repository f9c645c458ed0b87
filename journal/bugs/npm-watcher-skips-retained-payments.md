# The npm watcher never fetched payments between two missing ranges

**Found by.** A model tester of the connectors.

**How it showed.** A gateway lacked payments 1 and 3. The watcher recorded the gap 1 to 3, and never yielded payment 2.

**Cause.** `/v1/stream-range` named only the last retained range.

**Fix.** The watcher uses `earlier_ranges`. A claimed range now counts only if the gateway serves its first payment; before,
a liar could limit the watcher to one sequence number per round.

**Cost.** One more request per gateway and gap.

**Test.** `verifier.test.js`: "finds a payment that a gateway retains below its last missing range".
