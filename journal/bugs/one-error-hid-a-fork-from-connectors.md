# One transient error hid a fork from npm and the C example

- **Found by:** A model tester who wrote none of the product (`one_502_hides_a_fork_from_npm_and_c`).
- **Symptom:** After one 502, neither froze on the other fork, and both skipped two payments of the continuing chain.
- **Cause:** Any failure ended the request for [the client's earlier block](connectors-missed-forks.md).
- **Fix:** Payments wait for three attempts in npm, and four in the example. The request is then repeated beside them until it is answered. The example
  gives up if the last attempt gets no response, because each repetition could block it for a timeout.
- **Rejected:** Waiting for an answer. A gateway whose archive is down would stop a till that returns after a long time.
- **Cost:** 1.4 s once in npm, or three timeouts, at a gateway that serves payments and fails this request. The earlier block is not stored, so a
  restart after those attempts ends the comparison.
- **Tests:** `verifier.test.js`: "a watcher freezes on another fork ... errors of a proxy", and `check-forks.js`, which failed before.
- **Relayer:** It pays nothing from a gateway that has not proven the contract's block.
