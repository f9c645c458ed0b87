# After a fork, the npm package kept three facts of the abandoned chain

- **Found by:** a model tester of the Rust terminal; the same scenarios were then tried on the package.
- **Symptom:** After a freeze and `importCheckpoint`, a till still counted a refund that only the abandoned fork had. It expired an invoice that the
  continuing chain can have paid with a sequence number that the fork had used. A client that kept running named assets as that fork did.
- **Cause:** A freeze reset only the position of the search for refunds, and a client's list of assets could only grow.
- **Fix:** A freeze marks each refund. The search finds it again, or the audit after a complete search deletes it. Its payment cannot be accepted.
  Invoices that were open stay `unknown`. The recovery of a frozen client forgets the assets that genesis lacks.
- **Cost:** Those invoices do not expire. The mark is an optional field, which earlier versions ignore.
- **Limit:** A refund whose receipt may be pruned stays, with its mark.
- **Rejected:** Deleting all refunds at the freeze would turn each old refunded payment with a pruned receipt into an unresolved one.
- **Tests:** `till.test.js`: "a recovered till forgets an abandoned refund, and expires only new invoices", and its two variants; `verifier.test.js`:
  "a recovery forgets the assets of the abandoned fork".
