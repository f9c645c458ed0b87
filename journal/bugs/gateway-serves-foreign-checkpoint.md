# A false checkpoint displaced the operator's at a gateway

- **Found by:** a model tester who wrote none of the product: `runbook/expired_delegate_blocks_checkpoints`.
- **Symptom:** A delegate that had expired 23 days earlier uploaded an old slot with a huge height. Later publications exited with 0 and were discarded, and no
  new client could start.
- **Cause:** The store ranked files by their claimed height, and gave a header that it could not check the benefit of the doubt.
- **Fix:** A gateway stores a file only if it has finalized that very header and the header names the file's sets. It neither serves nor keeps a stored file
  that contradicts or exceeds its history.
- **Rejected:** Refusing only expired headers and impossible heights passes the case, but a current leaked key could still use any height between the chain's
  and the slot.
- **Cost:** `--publish` fails at a gateway that has not reached the block within 5 s, or that has synced past it without its header.
- **Tests:** `checkpoint_of_another_fork_is_refused_and_a_stored_one_is_replaced_by_a_lower_one`.
