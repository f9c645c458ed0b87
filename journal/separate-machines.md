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

# The figures of version 0.2.0

Latency is in ms. A row is one run with 45 seats at 3,000 transfers/s unless it says otherwise. The gateways of 0.2.0 did not wait for their own fsync, and its
sync downloaded batches twice.

## Latency on separate machines

45 virtual machines with 2 cores (AMD EPYC) ran the seats and 15 standby validators. Five gateways and five client machines had
6 cores each. User-space tunnels joined them, with the regions' round trips and packets of 1,500 bytes. The tunnels cost CPU
time, the machines' speeds varied, and their clocks agreed within tens of milliseconds. A run has a million accounts and 6,000
terminals, and lasts 60 s across a handoff with 13 to 15 swaps. A fault's row covers its whole duration, its onset included.

| condition | scenario | p50 | p99 | p99 with CUBIC | target p99 |
|---|---|--:|--:|--:|--:|
| clean, two runs | `no-faults` | 1,463 to 1,477 | 1,894 to 1,901 | 1,907 | **1,890** |
| 60,000 terminals | `reference` | 1,481 | 1,904 | | 1,920 |
| commit certificates | `commit` | 922 | 1,346 | | **1,334** |
| votes 200 ms late | `vote-delay-200` | 1,658 | 2,082 | | 2,120 |
| votes 400 ms late | `vote-delay-400` | 2,128 | 2,608 | | **2,550** |
| 14 neighbours killed | `kill-14-consecutive` | 1,491 | 1,939 | | 2,000 |
| 14 neighbours withhold their proposals | `withhold-14` | 1,501 | 2,110 | | 2,300 |
| 14 neighbours propose 600 ms late | `late-proposals-14` | 1,506 | 2,149 | | 2,300 |
| 1% packet loss | `no-faults` | 1,482 | 1,912 | 1,925 | 1,950 |
| 3% packet loss | `no-faults` | 1,490 | 1,930 | 1,942 | 1,970 |
| 1% loss, 14 neighbours killed | `kill-14-consecutive` | 1,504 | 1,955 | 1,962 | 2,100 |
| 1% loss, 14 other seats killed | `kill-14-staying` | 1,541 | 1,990 | | 2,100 |
| what clients send is 60 to 80 ms late, and 1% of it is lost | `no-faults` | 1,558 | 1,997 | 2,010 | 2,020 |
| five validators with a 1 s fsync | `slow-disks` | 1,485 | 1,907 | | 2,050 |
| with 400 ms of extra delay | `slow-links` | 1,470 | 1,906 | | 2,050 |
| with clocks 1 s off | `wrong-clocks` | 1,480 | 1,906 | | 2,050 |
| with 0.1 cores | `slow-cpus` | 1,490 | 1,910 | | 2,050 |
| capped at 5 Mbit/s | `capped-links` | 1,488 | 1,915 | | 2,050 |
| without UDP | `no-udp` | 1,479 | 1,910 | | 2,050 |
| a gateway with a 1 s fsync | `slow-gateway-disk` | 1,454 | 1,894 | | 2,100 |
| a gateway with 1 s of delay | `slow-gateway-link` | 1,502 | 1,966 | | 2,100 |
| a region cut off | `region-cut` | 1,541 | 1,987 | | 2,200 |
| 1% loss, seven killed, five sick, and a slow gateway | `all-at-once` | 1,586 | 2,122 | | 2,300 |

Bold targets are missed. Every slot was filled, and the lag was at most 2.
A validator uses 0.15 to 0.16 cores, against a target of 0.13, and 370 MiB.

![Latency of each second with 60,000 terminals](latency-0.2.0.svg)

### Recovery

| event | result | target |
|---|---|---|
| a sick validator recovers | caught up within 0.8 s after a slow disk or link, and 4.6 s after a region's return; **7.7 s** after 0.1 cores, and **11.1 s** after the cap | 5 s |
| every validator and gateway loses power | nothing lost; finality resumed 6.9 s after the loss, and terminals had verified the backlog about 6 s later | 8 s from the last start |
| 12,000 terminals return within 2 s, three days behind (`return-after-three-days`, on the machines of [Capacity](#capacity)) | all current within 2.03 s, and the others' p99 did not rise | 5 s |
| 30 s without a quorum, 60,000 terminals (`stall`) | finality resumed in 0.3 s, but terminals needed **about 10 s** for the backlog; 2,770 transfers were refused, and one validator trailed for 9 s, which **violates P4** | 5 s |
| ten times the load for 10 s (`tenfold-burst`) | p99 **3,619** in the burst, and one slot lost; 13 validators, each sharing 2 cores with another, trailed for up to 18 s, which **violates P4** | 2,200 |

## Capacity

60 validators, each on its own machine with 4 cores and AVX-512 IFMA; 10 gateways and 10 client machines with 8 cores; packets of
60,000 bytes; 10 million accounts; 2,000 terminals with `--single-subscription`. The scenario is `capacity`: the rate rises for 8 s, and
then holds for 60 s across a handoff.

| offered per second | verified per second | refused | p99 of the verified | slots filled | per validator |
|---|--:|--:|--:|--:|---|
| 250,000, three runs | 237,000 to 243,000 | 2.4 to 4.6% | 3,182 to 4,586 | 96.7 to 100% | 2.0 cores, 2.8 GiB |
| 125,000, with five validators killed and one restarted | 124,000 | none | 2,226 | 100% | 1.1 cores, 2.3 GiB |
| 3,000, and 30,000 for 10 s | all | none | 1,968 in the burst | 100% | 0.3 cores, 1.9 GiB |

**The target of 500,000 transfers/s at a p99 of 2,500 is missed.** Signature checks take about 1.7 cores at 280,000/s and the tunnel
another one, so they delay the execution of the current block. The restarted validator **had not caught up** when the run ended, about 45 s
later. The [journal](node-threads.md) has runs with 8 cores and under overload.
