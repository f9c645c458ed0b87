# A confirmation expired while its node waited for the others

- **Found by:** A model tester, on real processes.
- **Symptom:** With one seat lost, operators ran `node --trust-block` 61 minutes apart, and the chain stayed halted.
- **Cause:** The hour, which keeps a confirmation in a volume snapshot from counting later, was checked at every poll.
- **Fix:** It is checked once, at the start.
- **Cost:** None.
- **Test:** `confirmation_does_not_expire_while_the_process_waits_for_a_quorum`.
- **Elsewhere:** npm, C and the relayer have no such code.
