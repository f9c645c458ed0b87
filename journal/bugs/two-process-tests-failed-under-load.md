# Two process tests failed on a loaded machine

- **Found by:** the project's own test runs. Neither was a defect of the product.

## `verifies_every_transfer_across_handoffs`

- **Symptom:** The report listed one handoff, and the test needs two.
- **Cause:** The run ends after 18 s, and a term after 24 blocks, so the test asserted a block rate. With 0, 30 and 90 busy loops on
  three cores, the chain filled 100%, 60% and 29% of its slots, and had 3, 2 and 1 handoffs.
- **Fix:** The run lasts 40 s, with the same terms and assertions. The simulator checks the block rate, in virtual time
  (`fills_every_slot_in_regular_rounds_and_swaps_15_seats_when_healthy`).
- **Wrong guess:** The first fix shortened the terms to 10 blocks. That changed the workload, and passed with under half as many blocks.

## `compressed_year.rs`

- **Symptom:** The wiped validator never voted, and logged that its state was older than the trusting period.
- **Cause:** The test gave it the gateway's finalized block right after the halt. The first blocks that become final then were
  proposed before the halt, so the node was right to refuse them.
- **Fix:** The test waits for a final block whose slot follows the halt.
- **Wrong guess:** An earlier failure, of the first terminal, came from a checkpoint that had expired during a slow transfer, and
  was fixed by publishing another. That looked like the only cause. The test still cannot pass if the machine stalls the chain for
  its whole trusting period of 14 s.

## A test of the SDK

`catch_up_leaves_a_gateway_whose_pages_are_short_and_slow` counted all requests to the slow gateway. Under load the second gateway
can exceed the short timeout too, and the client then rightly returns. Counting only the requests before the failover let a client pass
that returns at once. The test now requires a whole timeout between two attempts at the slow gateway.
