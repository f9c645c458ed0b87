# A cancelled move of a third of the stake halted the chain

- **Found by:** A model tester, on real processes.
- **Symptom:** Two of four validators ran `signer export`, and then `signer import` on the same machine. Both stayed fenced, and no nonce could become final.
- **Cause:** The import turned the export's fence into an ordinary one, because another machine can have signed since.
- **Fix:** An import that covers the directory's watermarks ends the fence, and marks the directory as a copy. The wait at start then needs seats that would show later statements.
- **Cost:** Like a restored file, such a key is unprotected if no reachable peer holds the other machine's statements.
  If a quorum cancelled, that [forked the chain](cancelled-move-forked-the-chain.md).
- **Test:** `cancelled_move_of_half_of_the_stake_resumes_the_chain_but_an_older_export_fences`.
- **Elsewhere:** npm, C and the relayer have no such code.
