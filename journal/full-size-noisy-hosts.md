# Full size with segments, a pipelined ledger and hosts that withhold CPU time

## Question

[The previous runs](full-size-delivery.md) missed the surge with 100 million accounts and with loss, and [those at the limits](full-size-limits.md) missed the flood, a region's failure at 100,000/s and 8 cores.
Each has had changes since, which one machine could only measure in part. How much of each miss is left? And how long does a restart with 100 million accounts take beside those machines' roofline? That needs the target's 80 machines.

## Method

**Commit 98e6ce15 meets the targets of the surge (2,038), the surge with loss (2,037), 14 crashed seats (1,946), a region's failure at 100,000/s (2,251) and the flood (2,750). Commit 77bb8476 had missed the four of those that it ran.**
Each figure is one run, in milliseconds unless it has a unit. Packets had 9,000 bytes, AVX-512 was hidden, and the clocks were set first.

The two commits had different machines, so **these runs do not say how much of the difference is the code's.** The first had AMD EPYC of family 25, whose hosts withheld 0.1 to 0.5 cores from the median validator and up to 2.8 from others.
The second had Zen 5, with 0.04 to 0.14 and up to 2.2. Those are like the machines on which [aa04d77d](full-size-delivery.md) had 2,984 in the surge and 2,938 with loss, so that pair is the fairer comparison.
Each change's own gain is in its entry. Two later commits, on the network's queues and on late rounds, have not run at this size.

## Commit 98e6ce15

| where the time goes | limit | surge, 100 million, and a real largest payee | surge with 1% loss, 10 million | 14 seats crash at 100,000/s, 100 million | a region fails at 100,000/s, 10 million | flood, 10 million |
|---|---|---|---|---|---|---|
| executed per second |  | 245636 | 244509 | 99363 | 99768 | 330713 |
| paid terminals per block |  | 10045 | 10054 | 10048 | 10021 | 3499 |
| submit to verified: p50; p99 | 1374; 1802 | 1738; 2038 | 1555; 2037 | 1494; 1946 | 1578; 2251 | 1765; 2750 |
| - real terminals |  | 1512; 1947 | 1546; 2042 | 1510; 1989 | 1558; 2186 | 1792; 2819 |
| - largest payee |  | 1805; 2077 | 1565; 2042 | 1488; 1920 | 1591; 2293 | 1754; 2733 |
| - other terminals |  | 1494; 1925 | 1539; 2029 | 1502; 1970 | 1557; 2176 | 1779; 2770 |
| - bridge |  | 1502; 1923 | 1597; 2086 | 1535; 2006 | 1702; 3205 | 1827; 2850 |
| proposed | 0 | 11 | 16 | 7 | 8 | 35 |
| acked | 58; 150; 150 | 95; 186; 247 | 130; 188; 251 | 89; 155; 185 | 91; 173; 193 | 152; 230; 437 |
| executed | 58; 150; 150 | 103; 193; 1196 | 138; 236; 382 | 91; 163; 215 | 95; 192; 284 | 175; 658; 1114 |
| justified | 152; 215; 215 | 317; 394; 1230 | 346; 390; 433 | 417; 474; 553 | 428; 515; 555 | 496; 888; 1137 |
| final at the gateways | 902; 965; 965 | 984; 1024; 1041 | 1013; 1062; 1068 | 1005; 1063; 1085 | 1028; 1104; 1115 | 1141; 1203; 1262 |
| - waiting for: slot; proposer; network; voters |  | 750; 11; 215; 48 | 750; 16; 215; 81 | 750; 7; 215; 92 | 750; 8; 215; 132 | 750; 35; 215; 203 |
| one execution |  | 149 | 152 | 56 | 59 | 226 |
| CPU µs per transfer; its limit |  | 8.4; 3.0 | 8.0; 3.0 | 11.6; 3.0 | 10.9; 3.0 | 9.2; 3.5 |
| **validator**: cores; busy with any process |  | 4; 2.36 (3.07) | 4; 2.32 (3.02) | 4; 1.45 (3.18) | 4; 1.41 (2.15) | 4; 3.27 (3.79) |
| - computing, in cores |  | 2.06 (2.79) | 1.94 (2.59) | 1.15 (2.81) | 1.09 (1.59) | 3.04 (3.56) |
| - signatures; ledger; network and driver |  | 0.81; 0.69; 0.51 | 0.78; 0.58; 0.53 | 0.34; 0.35; 0.32 | 0.35; 0.30; 0.35 | 1.59; 0.79; 0.62 |
| - storage; clients |  | 0.06; 0.00 | 0.05; 0.00 | 0.04; 0.00 | 0.04; 0.00 | 0.08; 0.00 |
| - threads that wait for a core; the ledger's |  | 1.03 (6.01); 0.39 (1.78) | 0.99 (3.66); 0.37 (1.20) | 0.37 (3.37); 0.14 (2.15) | 0.33 (1.31); 0.13 (0.41) | 2.92 (6.04); 0.87 (2.09) |
| - memory in MiB |  | 15366 (15584) | 4581 (4650) | 2368 (14459) | 4592 (5481) | 5270 (5697) |
| - cores that the host withheld |  | 0.12 (2.08) | 0.07 (1.25) | 0.12 (1.43) | 0.14 (1.70) | 0.04 (1.06) |
| - the machine's Mbit/s in; out |  | 248 (252); 280 (411) | 316 (319); 337 (532) | 106 (233); 114 (312) | 109 (219); 131 (277) | 404 (411); 484 (513) |
| - the machine's disk: % busy; MB/s |  | 4 (17); 60 (67) | 3 (10); 57 (60) | 4 (18); 26 (111) | 3 (7); 25 (45) | 5 (11); 105 (107) |
| **gateway**: cores; busy with any process |  | 8; 4.04 (4.67) | 8; 3.71 (4.25) | 8; 2.72 (3.13) | 8; 2.78 (3.26) | 8; 4.85 (5.42) |
| - computing, in cores |  | 2.96 (3.26) | 2.66 (2.97) | 1.79 (2.09) | 1.85 (2.15) | 3.86 (4.17) |
| - signatures; ledger; network and driver |  | 0.21; 0.78; 0.62 | 0.22; 0.66; 0.62 | 0.17; 0.34; 0.40 | 0.17; 0.32; 0.41 | 0.51; 0.99; 0.77 |
| - storage; clients |  | 0.33; 0.94 | 0.23; 0.92 | 0.17; 0.67 | 0.17; 0.74 | 0.52; 0.99 |
| - threads that wait for a core; the ledger's |  | 1.79 (2.58); 0.56 (0.70) | 1.54 (3.88); 0.42 (0.99) | 0.55 (2.71); 0.17 (0.60) | 0.56 (3.32); 0.16 (0.66) | 4.60 (8.85); 1.40 (2.80) |
| - memory in MiB |  | 16057 (16097) | 5308 (5361) | 14492 (14563) | 4978 (5930) | 7953 (8406) |
| - cores that the host withheld |  | 0.44 (1.47) | 0.27 (2.57) | 0.17 (3.19) | 0.30 (3.27) | 0.09 (2.62) |
| - the machine's Mbit/s in; out |  | 235 (326); 125 (438) | 298 (391); 132 (329) | 102 (142); 101 (178) | 115 (229); 83 (239) | 538 (557); 133 (158) |
| - the machine's disk: % busy; MB/s |  | 6 (11); 108 (110) | 6 (12); 108 (108) | 4 (12); 52 (72) | 4 (11); 51 (63) | 12 (23); 197 (198) |
| **client machine**: cores; busy with any process |  | 8; 2.73 (3.90) | 8; 2.79 (3.92) | 8; 2.09 (2.68) | 8; 2.23 (3.44) | 8; 1.80 (2.47) |
| - cores that the host withheld |  | 0.14 (3.13) | 0.42 (3.35) | 0.43 (3.70) | 0.75 (3.38) | 0.62 (3.72) |
| - the machine's Mbit/s in; out |  | 91 (361); 42 (92) | 94 (366); 41 (90) | 58 (179); 21 (43) | 63 (184); 23 (52) | 69 (93); 228 (233) |
| - the machine's disk: % busy; MB/s |  | 1 (5); 0 (20) | 1 (5); 0 (0) | 1 (5); 0 (0) | 2 (3); 0 (0) | 2 (4); 3 (3) |

A phase has the time from the median block's slot until half, 90% and all of the nodes had finished it. A resource has the figure of the median node, and the highest in parentheses.

## Commit 77bb8476

The flood lasted 35 s instead of 60.

| where the time goes | limit | surge, 100 million, and a real largest payee | surge with 1% loss, 10 million | 14 seats crash at 100,000/s, 100 million | flood, 10 million |
|---|---|---|---|---|---|
| executed per second |  | 238823 | 244471 | 99768 | 266396 |
| paid terminals per block |  | 10012 | 9966 | 10181 | 3611 |
| submit to verified: p50; p99 | 1374; 1802 | 1826; 2568 | 1851; 2875 | 2403; 7821 | 2493; 3965 |
| - real terminals |  | 1733; 2568 | 1835; 2861 | 2470; 7827 | 2517; 3997 |
| - largest payee |  | 1875; 2610 | 1859; 2872 | 2394; 7821 | 2486; 3952 |
| - other terminals |  | 1680; 2499 | 1840; 2885 | 2411; 7814 | 2501; 3987 |
| - bridge |  | 1661; 2454 | 1797; 2837 | 2424; 7859 | 2485; 3888 |
| proposed | 0 | 23 | 27 | 17 | 79 |
| acked | 58; 150; 150 | 120; 188; 846 | 147; 293; 837 | 112; 191; 482 | 257; 572; 1264 |
| executed | 58; 150; 150 | 129; 693; 1706 | 172; 1050; 3192 | 122; 397; 5302 | 304; 1687; 31807 |
| justified | 152; 215; 215 | 359; 801; 1737 | 467; 1082; 3222 | 581; 975; 5305 | 1086; 1706; 31809 |
| final at the gateways | 902; 965; 965 | 1024; 1083; 1107 | 1099; 1186; 1289 | 1255; 1320; 1361 | 1891; 1955; 2055 |
| - waiting for: slot; proposer; network; voters |  | 750; 23; 215; 95 | 750; 27; 215; 194 | 750; 17; 215; 338 | 750; 79; 215; 911 |
| one execution |  | 212 | 219 | 83 | 236 |
| CPU µs per transfer; its limit |  | 9.9; 3.0 | 9.5; 3.0 | 14.1; 3.0 | 11.1; 3.5 |
| **validator**: cores; busy with any process |  | 4; 2.60 (3.61) | 4; 2.64 (3.52) | 4; 1.65 (3.23) | 4; 3.15 (3.70) |
| - computing, in cores |  | 2.37 (3.21) | 2.32 (3.04) | 1.40 (2.97) | 2.97 (3.52) |
| - signatures; ledger; network and driver |  | 0.95; 0.84; 0.53 | 0.93; 0.75; 0.59 | 0.43; 0.46; 0.36 | 1.46; 0.83; 0.62 |
| - storage; clients |  | 0.07; 0.00 | 0.07; 0.00 | 0.04; 0.00 | 0.07; 0.00 |
| - threads that wait for a core; the ledger's |  | 1.78 (6.92); 0.63 (4.51) | 1.97 (5.46); 0.67 (1.88) | 0.80 (5.54); 0.28 (3.26) | 2.78 (5.35); 0.79 (1.83) |
| - memory in MiB |  | 15388 (15559) | 4606 (4786) | 2418 (14552) | 4881 (5039) |
| - cores that the host withheld |  | 0.26 (2.02) | 0.26 (2.35) | 0.40 (2.45) | 0.10 (2.41) |
| - the machine's Mbit/s in; out |  | 249 (507); 335 (427) | 333 (372); 466 (524) | 109 (262); 137 (345) | 339 (472); 490 (543) |
| - the machine's disk: % busy; MB/s |  | 5 (20); 60 (119) | 5 (17); 61 (64) | 5 (35); 26 (118) | 5 (15); 80 (89) |
| **gateway**: cores; busy with any process |  | 8; 3.95 (5.29) | 8; 3.97 (5.83) | 8; 2.81 (3.52) | 8; 4.62 (6.33) |
| - computing, in cores |  | 3.06 (4.03) | 3.06 (4.29) | 1.92 (2.59) | 3.62 (4.78) |
| - signatures; ledger; network and driver |  | 0.26; 0.91; 0.63 | 0.25; 0.82; 0.65 | 0.18; 0.45; 0.41 | 0.45; 1.01; 0.75 |
| - storage; clients |  | 0.34; 0.92 | 0.37; 0.94 | 0.19; 0.64 | 0.45; 0.97 |
| - threads that wait for a core; the ledger's |  | 3.17 (4.75); 0.86 (1.52) | 2.77 (7.87); 0.70 (2.43) | 1.07 (2.22); 0.31 (0.59) | 4.48 (8.17); 1.27 (2.18) |
| - memory in MiB |  | 16127 (16190) | 5353 (5445) | 14676 (14736) | 5721 (5809) |
| - cores that the host withheld |  | 1.28 (2.38) | 0.81 (4.82) | 1.39 (2.28) | 1.06 (4.16) |
| - the machine's Mbit/s in; out |  | 242 (280); 127 (414) | 320 (376); 160 (385) | 105 (140); 87 (189) | 483 (496); 122 (169) |
| - the machine's disk: % busy; MB/s |  | 10 (34); 107 (108) | 8 (24); 109 (110) | 5 (12); 53 (74) | 14 (25); 144 (145) |
| **client machine**: cores; busy with any process |  | 8; 2.85 (4.78) | 8; 3.07 (4.61) | 8; 1.93 (2.71) | 8; 1.73 (2.09) |
| - cores that the host withheld |  | 1.10 (4.33) | 1.15 (4.63) | 1.07 (4.65) | 1.26 (4.82) |
| - the machine's Mbit/s in; out |  | 90 (350); 42 (93) | 87 (292); 41 (100) | 59 (180); 20 (44) | 72 (98); 222 (226) |
| - the machine's disk: % busy; MB/s |  | 2 (9); 0 (20) | 2 (7); 0 (0) | 1 (7); 0 (0) | 2 (7); 0 (0) |

- **With 14 seats down, each of the other 31 must vote.** The last voters were three starved seats that were still writing their first snapshot. Finality stalled for 3.5 s, which violates P4. Snapshots now pause while a block is checked.
- **In the surges, transfers missed one to three slots**, although blocks were final on time. A relay had waited until all signatures of a pinned block were verified.
- **In the flood, blocks were too large for the slowest third.** 58% of the attestations were late, and six validators trailed for 3 to 31 s. Late rounds now lower the capacity.

## Two runs that began too early

The plan's delay was too short in both, which was our mistake.

- The first `full-crash-14` of 98e6ce15 reserved huge pages on every validator. Fewer than 31 had loaded their state when the load began, and the p99 was 24 s. The table has the repetition, with a delay of 155 s instead of 105, and huge pages on half.
- `full-headroom` got CPUs without any AVX-512, and 29,069 terminals were not subscribed at its start. It began with a backlog, which the payers' retries kept up, and its report is inconclusive.
  It executed 311,000/s, while the validators used 4.4 of 8 cores. The gateways' threads waited for 7.9 cores, and their batches took up to 2.6 s to reach the seats. Validators sent 418 Mbit/s, near the 400 at which gateways skip a relay, and 500,000/s needs about 575 (calculated).
  Whether the gateways or that limit set the rate is not traced.

## What remains

1. **8 cores** have no valid run since [396,000/s](full-size-limits.md).
2. **A restart** with 100 million accounts took 21.3 to 30.6 s on six validators, and 13.8 to 20.4 s on eight with huge pages. [Its entry](restart-time.md) has the roofline.
3. **The largest payee** is 310 later than the others at the median of the surge, when it is a real terminal.
4. Loss, the region's failure and the flood have run only with 10 million accounts, and nothing has run with packets of 1,500 bytes.
5. The gateways' memory rose from 4.4 to 8.0 GB in the flood, against 5.7 GB before. A minute does not show where it stops.
