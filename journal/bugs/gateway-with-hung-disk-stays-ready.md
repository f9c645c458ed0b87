# A gateway whose fsync hung stayed ready at its old height

- **Found by:** a model tester of the core.
- **Symptom:** After 40 s it was 52 blocks behind, `/ready` returned 200, and it called a final payment `unknown`. Version 0.2.0
  answered `final`, so this was a regression.
- **Cause:** Since a node reports only stored blocks, its status kept `is_caught_up` from the last stored one. Consensus itself was
  caught up, and nothing compared the two heights.
- **Fix:** The node is not caught up while its disk lacks the final blocks of 3 s or more, which is more than 3 blocks.
- **Cost:** A node with a stalled disk refuses submissions.
- **Test:** `gateway_whose_fsync_hangs_is_not_ready_once_the_chain_has_left_it_behind`.
