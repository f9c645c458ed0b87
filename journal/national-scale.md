# The national load on separate machines

## Questions

One machine with 32 cores carries 15 seats at 20,000 transfers/s, and 4 seats at 250,000/s. Its links have delays, but no loss and no
congestion window. It cannot answer these:

1. Do 45 seats hold the p99 at 20,000 to 250,000/s on links that lose packets, also while a region fails?
2. Does a power loss of every node at that size lose anything, and how long does it stop the chain?
3. Do edges hold two million connections?

The smallest cluster for the first two has one machine for each of the 45 seats and 15 standby validators, with the target's 4 cores, ten
gateways with 6 cores, and ten client machines with 6.

## Two clusters that answered nothing

Both had that layout, and together cost about 259 core-hours.

- On the first (191), no gateway started: `bench` wrote no `access` key, which a listener outside loopback had just begun to need. I held the
  machines for 32 minutes, most of them idle.
- On the second (68), all four runs completed. I returned the machines before checking that the clients' results had been copied, and they had not.

Since then, a plan is first run on `127.0.0.2` to `127.0.0.4` with the same scripts, and the report is built before the machines are returned.

## The first 45 seats (4e62b4a0)

One run each, on AMD EPYC machines without AVX-512 IFMA, with 10 million accounts, the reference round trips, 1% loss each way between regions, and packets of 9,000 bytes. User-space tunnels
took about 0.55 cores of each machine at 20,000/s. The hosts withheld over half a core from 5 to 9 of the 60 validators, and up to 2.8 of 4. The cluster cost 71 core-hours.

| run | p50 | p99 | what else |
|---|--:|--:|---|
| 20,000/s, 6,000 terminals | 1,586 | 2,126 | 30 of 60 seconds had a p99 of at most 2,000, and the others up to 2,403 |
| a region degrades, dies and returns | 1,738 | 5,085 | maximum 6,963; no slot lost; its nodes caught up 14 to 18 s after their start, and one whose host withheld half of its CPU time not within the run |
| a surge to 250,000/s, 2,000 terminals | 11,904 | infinite | 175,401 unresolved after 15 s; 7% of the slots lost; finality stopped for up to 9.8 s, which violates P4 |
| all 70 node machines lose power at 20,000/s | 1,794 | 14,950 | nothing lost or refused; no quorum for 8.9 s, and a new final block 1.3 s later |

- **The region's failure was a design error that one machine had hidden.** [Both connections of a terminal](second-subscription.md) went to one region.
- **The surge was an overload.** Without IFMA, its 200,000 signatures a second need 4 cores, and validators had 3.4 of their 4 busy. But an overload should delay or refuse transfers, and not stop finality.

## Two million connections (a512a695)

A process could open 20,000 files, so 120 edges on ten 8-core machines stood in for the target's eight. Ten more ran the terminals, and six ran 4 seats, a standby and 5 gateways, with injected delays.
The cluster cost 17 core-hours. All terminals had connected within 110 s.

With 2,000 of them paid at 20,000/s for 90 s, across a handoff, the p50 was 1,502 and the p99 1,963 ms. The 10 s after a gateway's death had 1,990, and those after an edge's 2,013.
An edge with 16,700 sockets used 0.16 cores and 211 MiB, and a machine with 200,000 about 3 GB, the kernel included. The dead edge's terminals all reconnected. Half had passed an audit after 4.3 s, and over 1% had not after 20 s.
