# Version 2 on 45 separate machines

## Problem

The simulator met every latency target at 45 seats, and one shared machine was too busy to confirm any of them. The simulator has no TCP
congestion window and no contention for CPUs, so only separate machines could show what it leaves out.

## What each round of runs found

p99 in ms, one run each, with kernel delays and packets of 1,500 bytes.

| condition | first run | last run | what changed between them |
|---|--:|--:|---|
| clean | 1,939 | 1,894 to 1,901 | the ledger in place, the signer file in place, datagrams |
| 1% loss, 14 non-neighbours killed | 2,333 | 1,990 | a missing batch is fetched from a near peer; the first version asked a random one |
| five links capped at 5 Mbit/s | 2,717 | 1,915 | a seat whose status is overdue counts as late |
| a gateway with 1 s of delay | 2,294 | 1,966 | a terminal's two connections avoid each other's gateway |
| everything at once | 2,755, without loss | 2,122, with loss | the same |
| votes 200 ms late | 2,162 | 2,082 | as for the clean run |

Several changes landed between any two runs, so the last column names the likely cause, and is no measurement of its gain. For the two
gateway rows, the bug that was fixed does not explain the first run's trace, and their p99.9 is still 2,750 to 2,900.

## Wrong guesses about the method

- **Two chains on the same machines** were meant to halve the time. With 14 seats killed the p99 was 6,432 and P4 failed: the 2-core
  machines that ran four validators needed up to 670 ms per execution, and every one of them is in every quorum. Separate sets of machines
  cost the same core-hours per figure.
- **Consecutive runs on the same ports** left 70 overdrafts unresolved. A load shard had read the previous chain's height. It now checks the chain ID.
- **A start delay that fits one scenario** voided two others, whose nodes were still deriving 10 million accounts or generating 1,728 epochs
  when the measurement began. The report's warning about unsubscribed terminals is the sign.

## What still fails

Every remaining failure is a node that is slow to catch up while the chain itself stays healthy: 7.7 s and 11.1 s after a sickness, up to
18 s behind in a tenfold burst on a shared core, and 9 s behind after a stall. The simulator agrees: 8 of 200,000 and 3 of 91,740 fresh seeds
miss its catch-up limit, and none fails otherwise. In most of the eight, a lost request occupies its peer for 4 s. Sync is the next thing to redesign.

At 125,000 transfers/s a restarted validator did not catch up in about 45 s, so ranges of four blocks were not the whole cause of that failure.

At 250,000/s, one run with low-priority verification refused nothing and had a p99 of 2,517. Three runs after its revert, on other machines,
refused 2.4 to 4.6% and had 3,182 to 4,586. So that revert may cost far more than the 45 ms that it was estimated at, or the machines differed.
