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

It failed again, in a stall of 12 s. Running six copies on each of two pairs of cores, one pair with 16 busy loops, on a machine with a
load average above 200, showed two more causes. No period or assertion was loosened.

| cause | failures | fix |
|---|--:|---|
| Peers pruned blocks after 1 s, so a slow new gateway loaded one snapshot after another until its state expired. | 12 of 30 | Its seed stops pruning at that point. The test now asserts that the gateway starts from a snapshot. |
| A client's state was valid when a command began, and expired before its first proof. A rotation, or a slow start, takes about one trusting period. | 4 of 54 | Clients start once the genesis state has expired, and each rotation starts from the checkpoint, without a cached state. |
| Probably a busy disk, which stalls all nodes at once. | not reproduced | The data is on tmpfs, as it was in these runs. |

Under that load, 11 of 12 runs then passed. In the other, beside the busy loops, the first gateway fell behind the retention of 1 s and expired.

A model tester then noted that the first two fixes had weakened the workload: no staking command replaced its own expired state, and the
seed pruned nothing during the sync. Each rotation now keeps the cached state, waits until it has expired, and asserts that the command
has replaced it. The seed retains blocks for 21 s, an unbonding period, and the new gateway starts once the seed has resumed pruning.
All 15 runs passed, 8 of them on 2 shared cores, in 133 to 151 s where timed. They were not repeated beside busy loops. The data stays on
tmpfs, and no client of this test starts from a valid genesis state.

## `gray_failures_of_one_seat_lose_no_transfer_and_end_one_by_one`

- **Symptom:** A stall of 3.3 s, against P4's 3 s, with 55% of the slots filled.
- **Cause:** Not reproduced. On 2 cores with 8 busy loops, all 6 runs filled every slot, so a busy disk is the likelier cause.
- **Fix:** Its data is on tmpfs. Its faults and limits are unchanged, so it still fails if the machine starves a quorum for 3 s.

## A test of the SDK

`catch_up_leaves_a_gateway_whose_pages_are_short_and_slow` counted all requests to the slow gateway. Under load the second gateway
can exceed the short timeout too, and the client then rightly returns. Counting only the requests before the failover let a client pass
that returns at once. The test now requires a whole timeout between two attempts at the slow gateway.
