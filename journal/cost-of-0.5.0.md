# The cost of the fixes since 0.4.0

`benchmarks/scenarios/run-scenario reference`, and then `national`, ran on 32 otherwise idle AMD EPYC cores. The commits alternated, and each run had a new seed. Times are in milliseconds.

| scenario | commit | p50 | p99 |
|---|---|---|---|
| `reference` | adb43b4a | 1,548; 1,510; 1,506 | 2,750; 2,002; 2,040 |
| | 20d4f82a | 1,516; 1,503; 1,509 | 2,182; 2,152; 2,194 |
| `national` | adb43b4a | 1,518; 1,515; 1,498 | 1,922; 1,907; 1,909 |
| | 20d4f82a | 1,513; 1,514; 1,507 | 1,914; 1,915; 1,918 |

No valid transfer was refused or unresolved, and no promise was violated. The median p99 of `reference` is 142 ms higher. Only the first run of 0.4.0, which waited longest for its host, was slower. Every run of it warned that the fleet was a bottleneck.
**The p99 of `national`'s status queries rose from 16 or 17 ms to 55 to 66 ms.** The cause is not traced; those queries now compare their gateways.

An earlier series of `reference`, on a host that withheld more CPU time, had a p99 of 2,611, 2,651 and 2,701 for adb43b4a, and 2,338, 3,821 and 2,320 for fd08b85b. In the run with 3,821, whose cores
waited 103 s for the host, gateways refused 58 transfers as `overloaded`.

`stall-reserved-cores` pauses the quorum for 30 s, with 65 nodes and 60,000 terminals on that machine. **Both commits violated P4 in three of three runs**, because nodes trailed or stalled for over 3 s.

| commit | longest finality gap | p99 | refused as `overloaded` | p99 of the fleet's verification queue | seconds that the cores waited for the host |
|---|---|---|---|---|---|
| adb43b4a | 8,027; 7,503; 5,948 | 45,107; 36,173; 34,458 | 785; 367; 74 | 26,598; 5,174; 2,853 | 295; 66; 17 |
| 20d4f82a | 4,885; 4,316; 3,672 | 62,515; 54,989; 45,158 | 741; 0; 519 | 46,362; 42,675; 30,515 | 131; 142; 3 |

Finality recovers sooner, but **the terminals verify the backlog 11 to 19 s later**. That delay is in the saturated fleet, after finality. Whether the product or the harness gives the fleet more work is not traced.

On c973f3c2, 45 seats were starved of CPU time for 60 s, in one run. Finality resumed 1,351 ms later without a violation. No transfer stayed unresolved, and 687 were refused as `overloaded`.
After 30 s on links of 2 Mbit/s, it resumed in 1,244 ms, also without a violation or an unresolved transfer, and 2,367 were refused.

The simulated fleet neither compares gateways nor publishes positions, so these runs omit the two costs that real terminals have gained.
