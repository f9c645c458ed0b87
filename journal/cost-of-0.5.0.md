# The cost of the fixes since 0.4.0

`tilbury bench --mix national --rate 20000 --validators 15 --standby 5 --accounts 2000000 --terminals 2000 --epoch-length 50 --duration-s 60`, with the
reference network, on 32 idle cores. The commits alternated, and each run had a new seed.

| commit | p50 in ms | p99 in ms |
|---|---|---|
| adb43b4a | 1,564; 1,522; 1,526 | 1,979; 1,923; 1,931 |
| 51145580 | 1,548; 1,537; 1,522 | 1,958; 1,942; 1,920 |

No transfer was unresolved, and no promise was violated. Three runs warned that the fleet was a bottleneck. The simulated fleet neither compares gateways nor
publishes positions, so these runs omit the two costs that real terminals have gained.
