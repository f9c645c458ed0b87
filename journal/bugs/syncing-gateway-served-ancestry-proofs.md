# A syncing or expired gateway served ancestry proofs

**Found by:** a model tester of the fixes, by reading.

**How it showed:** `/v1/proofs/ancestry` answered while the gateway was not caught up, with its old finalized block as the default
anchor. A client verifies the path against its own block, so none was deceived.

**Cause:** The route was added outside the group that requires a current gateway.

**Fix:** It is in that group.

**Cost:** A cross-check that needs the proof waits until a gateway that has the block is caught up.

**Test:** `gateway_that_is_not_caught_up_refuses_to_answer_as_current`.
