# Full size with AVX2 signatures and execution in parts (8ef48e7f)

## Question

Four seats on one machine carry the surge at a p99 of 2.1 s. One machine cannot run 45 seats above 20,000/s. Do 45 separate machines carry it too,
and if not, at which rate do they give way, and what gives way first? The smallest cluster that answers this is the target's own: 80 machines.

## Method

**They carry it without a refusal or a violation, at a p99 of 2,779 ms against the target of 2,200. Latency gives way now, and not the CPU.** Each figure is one run, in milliseconds unless it has a unit.

The 80 virtual machines ran [the documented commands](full-size-harness.md#the-commands-for-80-machines) with 10 million accounts and 30,000 terminals, on the reference network without loss.
They were AMD EPYC (Zen 5), and `hide_avx512.c` hid AVX-512 from the nodes. [The runs of 0.5.0](full-size-0.5.0.md) had Zen 3, which is slower, so **the two tables do not show the gain of the code**.
User-space tunnels used 0.3 to 0.8 cores of each machine. The largest payee was of the fleet, so its payments were verified but not stored.

**The machines' clocks were not synchronized.** The traces show offsets of -22 to 43 for the validators, and of 52 to 74 for the gateways. So "final at the gateways" and "voters" are about 55 too high.
The latency itself compares the clocks of two client machines, whose offsets were not measured.

## The load curve

| where the time goes | limit | 20000/s from 0 s | 60000/s from 12 s | 100000/s from 24 s | 150000/s from 36 s | 200000/s from 48 s | 250000/s from 60 s | 300000/s from 72 s |
|---|---|---|---|---|---|---|---|---|
| executed per second | | 19463 | 58010 | 98532 | 147533 | 198333 | 245354 | 285951 |
| paid terminals per block | | 3907 | 9922 | 10124 | 10186 | 10159 | 9848 | 9926 |
| submit to verified: p50; p99 | 1374; 1802 | 1565; 2045 | 1622; 2194 | 1670; 2352 | 1762; 2530 | 1818; 2230 | 1950; 2458 | 2322; 3160 |
| - real terminals | | 1596; 2008 | 1578; 2126 | 1630; 2259 | 1667; 2267 | 1654; 2198 | 1808; 2422 | 2114; 2834 |
| - largest payee | | 1566; 2018 | 1626; 2086 | 1672; 2270 | 1802; 2266 | 1877; 2197 | 2026; 2483 | 2549; 3202 |
| - other terminals | | 1559; 2050 | 1610; 2222 | 1661; 2403 | 1670; 2336 | 1662; 2205 | 1776; 2402 | 2104; 2821 |
| - bridge | | 1744; 2418 | 1971; 3058 | 2182; 3936 | 3008; 4378 | 2083; 4134 | 1934; 2573 | 2251; 3178 |
| proposed | 0 | 6 | 6 | 9 | 11 | 15 | 45 | 138 |
| acked | 58; 150; 150 | 86; 166; 194 | 84; 154; 178 | 95; 152; 247 | 112; 200; 260 | 108; 194; 288 | 155; 246; 368 | 225; 336; 465 |
| executed | 58; 150; 150 | 75; 166; 196 | 83; 158; 202 | 96; 175; 317 | 113; 218; 342 | 114; 263; 543 | 174; 339; 889 | 296; 508; 2452 |
| justified | 152; 215; 215 | 294; 358; 385 | 300; 351; 379 | 312; 353; 437 | 331; 390; 438 | 336; 377; 869 | 391; 436; 1016 | 507; 602; 2464 |
| final at the gateways | 902; 965; 965 | 1004; 1060; 1076 | 1018; 1065; 1084 | 1023; 1104; 1145 | 1051; 1084; 1701 | 1057; 1107; 1159 | 1135; 1183; 1186 | 1269; 1306; 1312 |
| - waiting for: slot; proposer; network; voters | | 750; 6; 215; 89 | 750; 6; 215; 95 | 750; 9; 215; 130 | 750; 11; 215; 108 | 750; 15; 215; 127 | 750; 45; 215; 173 | 750; 138; 215; 203 |
| one execution | | 38 | 95 | 137 | 198 | 266 | 345 | 396 |
| CPU µs per transfer; its limit | | 24.2; 3.0 | 12.7; 3.0 | 10.9; 3.0 | 9.6; 3.0 | 8.9; 3.0 | 8.6; 3.0 | 8.7; 3.0 |
| **validator**: cores; busy with any process | | 4; 0.77 (0.98) | 4; 1.10 (1.31) | 4; 1.45 (1.76) | 4; 1.84 (2.25) | 4; 2.21 (2.62) | 4; 2.51 (3.01) | 4; 2.94 (3.39) |
| - computing, in cores | | 0.47 (0.63) | 0.74 (0.92) | 1.08 (1.34) | 1.42 (1.71) | 1.76 (2.10) | 2.10 (2.52) | 2.49 (2.81) |
| - signatures; ledger; network and driver | | 0.13; 0.09; 0.22 | 0.22; 0.22; 0.28 | 0.34; 0.35; 0.32 | 0.51; 0.49; 0.38 | 0.63; 0.65; 0.43 | 0.76; 0.77; 0.47 | 0.96; 0.90; 0.50 |
| - storage; clients | | 0.02; 0.00 | 0.01; 0.00 | 0.02; 0.00 | 0.02; 0.00 | 0.02; 0.00 | 0.02; 0.00 | 0.06; 0.00 |
| - threads that wait for a core; the ledger's | | 0.06 (0.48); 0.03 (0.09) | 0.17 (0.87); 0.09 (0.38) | 0.38 (2.14); 0.22 (1.14) | 0.75 (3.67); 0.43 (2.03) | 1.39 (4.99); 0.84 (2.33) | 2.06 (5.39); 1.21 (2.58) | 3.17 (5.96); 1.77 (2.79) |
| - memory in MiB | | 4194 (4210) | 4281 (4305) | 4358 (4383) | 4452 (4492) | 4590 (4636) | 4741 (4802) | 4975 (5068) |
| - cores that the host withheld | | 0.11 (1.86) | 0.14 (1.84) | 0.14 (1.71) | 0.18 (1.85) | 0.13 (1.86) | 0.14 (1.75) | 0.10 (1.66) |
| - the machine's Mbit/s in; out | | 34 (35); 39 (129) | 77 (78); 94 (221) | 129 (130); 143 (388) | 188 (194); 223 (532) | 251 (255); 328 (637) | 309 (312); 404 (747) | 367 (387); 464 (829) |
| - the machine's disk: % busy; MB/s | | 1 (7); 4 (4) | 1 (5); 10 (10) | 2 (7); 18 (18) | 2 (9); 26 (27) | 2 (8); 36 (38) | 3 (9); 44 (49) | 5 (12); 70 (145) |
| **gateway**: cores; busy with any process | | 8; 2.00 (2.22) | 8; 2.61 (2.96) | 8; 3.00 (3.48) | 8; 3.23 (3.77) | 8; 3.82 (4.48) | 8; 3.80 (4.61) | 8; 4.41 (5.29) |
| - computing, in cores | | 1.16 (1.43) | 1.69 (1.92) | 2.06 (2.34) | 2.28 (2.74) | 2.75 (3.39) | 2.80 (3.43) | 3.27 (3.95) |
| - signatures; ledger; network and driver | | 0.10; 0.10; 0.28 | 0.17; 0.23; 0.32 | 0.18; 0.39; 0.37 | 0.17; 0.51; 0.41 | 0.19; 0.66; 0.45 | 0.21; 0.82; 0.50 | 0.25; 0.91; 0.54 |
| - storage; clients | | 0.03; 0.69 | 0.08; 0.87 | 0.14; 0.98 | 0.17; 0.98 | 0.37; 1.06 | 0.25; 1.01 | 0.54; 1.05 |
| - threads that wait for a core; the ledger's | | 0.25 (2.13); 0.04 (0.19) | 0.90 (2.64); 0.21 (0.65) | 1.39 (7.15); 0.41 (3.27) | 1.68 (7.89); 0.69 (3.77) | 2.22 (9.69); 0.96 (4.60) | 2.65 (6.25); 1.19 (2.75) | 3.57 (8.26); 1.62 (3.59) |
| - memory in MiB | | 4364 (4382) | 4533 (4608) | 4690 (4806) | 4913 (5059) | 5194 (5317) | 5497 (5613) | 5725 (6065) |
| - cores that the host withheld | | 0.43 (4.30) | 0.81 (3.49) | 0.93 (4.94) | 0.74 (5.13) | 0.53 (3.81) | 0.50 (2.33) | 0.39 (1.93) |
| - the machine's Mbit/s in; out | | 44 (56); 54 (109) | 84 (104); 80 (244) | 135 (171); 107 (395) | 193 (240); 131 (521) | 250 (306); 153 (709) | 304 (368); 178 (836) | 370 (408); 211 (938) |
| - the machine's disk: % busy; MB/s | | 1 (4); 6 (6) | 2 (6); 21 (21) | 3 (15); 39 (39) | 4 (17); 57 (58) | 6 (18); 106 (111) | 5 (8); 95 (103) | 8 (15); 158 (233) |
| **client machine**: cores; busy with any process | | 8; 1.57 (1.97) | 8; 2.01 (2.61) | 8; 2.28 (2.86) | 8; 2.42 (3.38) | 8; 2.71 (3.88) | 8; 2.75 (4.30) | 8; 2.67 (4.09) |
| - cores that the host withheld | | 0.29 (2.47) | 0.40 (2.65) | 0.18 (1.98) | 0.61 (2.66) | 0.35 (3.37) | 0.72 (3.91) | 0.70 (2.99) |
| - the machine's Mbit/s in; out | | 37 (110); 13 (19) | 70 (290); 22 (35) | 91 (506); 29 (51) | 109 (707); 36 (67) | 130 (995); 42 (85) | 138 (1221); 47 (103) | 164 (1181); 55 (125) |
| - the machine's disk: % busy; MB/s | | 1 (1); 0 (0) | 1 (2); 0 (0) | 1 (2); 0 (0) | 1 (3); 0 (0) | 1 (3); 0 (0) | 1 (4); 0 (1) | 2 (4); 0 (1) |

A phase has the time from the median block's slot until half, 90% and all of the nodes had finished it. A resource has the figure of the median node, and the highest in parentheses.

## The surge

| where the time goes | limit | 40000/s from 0 s | 250000/s from 25 s | 40000/s from 40 s |
|---|---|---|---|---|
| executed per second | | 39355 | 241691 | 60614 |
| paid terminals per block | | 7328 | 10109 | 7225 |
| submit to verified: p50; p99 | 1374; 1802 | 1577; 2024 | 2027; 2779 | 1569; 1987 |
| - real terminals | | 1486; 2035 | 1848; 2619 | 1561; 2026 |
| - largest payee | | 1590; 2029 | 2155; 2808 | 1575; 1984 |
| - other terminals | | 1554; 2002 | 1832; 2627 | 1558; 1987 |
| - bridge | | 1670; 2278 | 2110; 2915 | 1658; 2078 |
| proposed | 0 | 5 | 29 | 7 |
| acked | 58; 150; 150 | 87; 159; 188 | 122; 247; 315 | 83; 163; 195 |
| executed | 58; 150; 150 | 85; 159; 190 | 141; 305; 667 | 84; 164; 200 |
| justified | 152; 215; 215 | 297; 353; 384 | 372; 421; 908 | 296; 361; 397 |
| final at the gateways | 902; 965; 965 | 1001; 1053; 1059 | 1100; 1136; 1181 | 998; 1060; 1063 |
| - waiting for: slot; proposer; network; voters | | 750; 5; 215; 83 | 750; 29; 215; 142 | 750; 7; 215; 88 |
| one execution | | 67 | 334 | 62 |
| CPU µs per transfer; its limit | | 15.4; 3.0 | 8.3; 3.0 | 13.6; 3.0 |
| **validator**: cores; busy with any process | | 4; 0.95 (1.26) | 4; 2.49 (3.03) | 4; 1.17 (1.56) |
| - computing, in cores | | 0.61 (0.84) | 2.01 (2.63) | 0.82 (1.09) |
| - signatures; ledger; network and driver | | 0.17; 0.16; 0.27 | 0.77; 0.73; 0.46 | 0.24; 0.26; 0.30 |
| - storage; clients | | 0.01; 0.00 | 0.02; 0.00 | 0.01; 0.00 |
| - threads that wait for a core; the ledger's | | 0.12 (0.66); 0.06 (0.26) | 1.96 (4.83); 1.14 (2.32) | 0.35 (1.85); 0.18 (0.83) |
| - memory in MiB | | 4262 (4306) | 4563 (4600) | 4579 (4614) |
| - cores that the host withheld | | 0.13 (1.68) | 0.12 (1.66) | 0.07 (1.96) |
| - the machine's Mbit/s in; out | | 57 (58); 70 (174) | 302 (307); 402 (663) | 90 (98); 113 (241) |
| - the machine's disk: % busy; MB/s | | 1 (5); 7 (7) | 2 (8); 44 (48) | 1 (6); 13 (16) |
| **gateway**: cores; busy with any process | | 8; 2.32 (2.71) | 8; 3.83 (4.40) | 8; 2.66 (3.48) |
| - computing, in cores | | 1.44 (1.72) | 2.80 (3.30) | 1.84 (2.38) |
| - signatures; ledger; network and driver | | 0.14; 0.17; 0.29 | 0.22; 0.79; 0.50 | 0.15; 0.27; 0.34 |
| - storage; clients | | 0.03; 0.81 | 0.22; 1.06 | 0.16; 0.88 |
| - threads that wait for a core; the ledger's | | 0.37 (1.05); 0.08 (0.18) | 2.93 (7.21); 1.30 (3.45) | 0.82 (3.25); 0.25 (1.27) |
| - memory in MiB | | 4473 (4532) | 5324 (5495) | 5355 (5531) |
| - cores that the host withheld | | 0.29 (1.55) | 0.67 (2.78) | 0.18 (2.36) |
| - the machine's Mbit/s in; out | | 64 (82); 67 (185) | 302 (343); 169 (701) | 98 (121); 94 (645) |
| - the machine's disk: % busy; MB/s | | 1 (2); 14 (15) | 5 (12); 89 (91) | 3 (5); 41 (44) |
| **client machine**: cores; busy with any process | | 8; 1.79 (2.31) | 8; 2.57 (3.72) | 8; 2.13 (2.75) |
| - cores that the host withheld | | 0.35 (3.11) | 0.49 (2.68) | 0.31 (2.40) |
| - the machine's Mbit/s in; out | | 56 (213); 18 (27) | 128 (912); 48 (100) | 85 (795); 24 (41) |
| - the machine's disk: % busy; MB/s | | 1 (2); 0 (0) | 1 (2); 0 (0) | 1 (2); 0 (0) |

## What gives way

1. **A handoff costs 500 ms in the surge.** The first three blocks of the new set were executed 561, 454 and 336 after their slots, against about 130. Wrong guess: that no announcement crosses a handoff.
   The proposals were on time. The new seats had just become relays, and their connections were cold.
2. **The step costs about as much, for five seconds.** Their medians were 2,073 to 2,550.
3. **The largest payee is 250 to 320 behind the others**, and its machine receives 900 to 1,220 Mbit/s.
4. **One slow machine is the normal case.** Hosts withheld up to 1.9 cores from a validator, and 5 of 8 from a gateway. Such a gateway was up to 1.2 s late for tens of seconds. Terminals then waited
   the whole 500 for their comparison, and the bridge's p99 reached 4,378. This is most of the miss at 100,000/s.
5. **Work comes in bursts.** In the surge, threads wait for two cores while 1.5 are idle. The ledger now costs as much as the signatures, 3.1 µs per transfer each.
6. A step from no load to 40,000/s, 20 s after the genesis, had a p99 of 3,206 in the smoke test, with 1,938 before the slot.

At 300,000/s, 3,857 status queries were still queued in the load generator at the end, and count as failed. It had 16 clients per shard for them, and now has 64.

## The same code on one machine

`national-surge --accounts 2000000` has four seats with four cores each. On one EPYC without AVX-512, alternating, and each release with its own harness:

| p99 | 0.5.0 | 8ef48e7f |
|---|--:|--:|
| in the surge | 4,643; 3,706; 3,462, and 17 to 24% refused | 2,107; 2,064; 2,078 |
| at 20,000/s | 1,872 to 1,896 | 2,011 to 2,021, with the comparison of gateways |

So four seats hide 700 ms of what 45 show: they have no handoff, no starved machine and no cold connection.
