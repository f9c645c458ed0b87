# A proposer with a full download wins its turn with a small block (open)

- **Found by:** the simulator's `national-region-failure` with 15 seats. Seed 4 had a p99 of 2,491 ms, where seeds 0 to 2 had 2,009 to 2,077. It had 2,102 before the
  send window, and any change of timing decides whether a seed shows it.
- **Cause:** 0.6 and 3.2 s after a region had lost its bandwidth, one of its seats still had its turn. It had received 57 and 14 of about 110 batches, and its block
  won. The other transfers waited a slot, and one slot is 1.4% of the run. The missed target of `bench` on the same scenario is also in the first seconds of each
  episode, but that run was not traced.
- **Wrong guess:** That a hedged copy waits too long at the second gateway. Sending every copy at once multiplied the duplicates by seven, left the p99 of seeds 0 to 2
  at 1,998 to 2,121, and raised the maximum from 3.1 to 4.8 s.
- **Not built:** The seat could [yield](../yielding.md) as soon as proposals wait for their batches at it alone. The mempool cannot simply delay its selection then,
  because under overloaded links every proposer would.
- **Test:** None yet.
