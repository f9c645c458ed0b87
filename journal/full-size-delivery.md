# Full size with multiproofs, commit feeds and warm connections

## Question

[The previous runs](full-size-parts.md) missed the surge's p99 by 580 ms, for causes that only separate machines show: cold connections, starved hosts and the largest payee's link. Each has had a change since.
How much of the miss is left? And what do 100 million accounts, a region's failure, a real terminal as the largest payee and 1% loss add? None of those has run on this code. It needs the target's 80 machines again.

## Method

**The surge meets its target with 10 million accounts, at a p99 of 2,107. It misses it with 100 million (2,984), and with 1% loss (2,938). A region's failure meets its target, at 1,950.**
Each figure is one run of commit aa04d77d, in milliseconds unless it has a unit. No run refused a valid transfer.

The machines were a new set of the same kind as before: AMD EPYC (Zen 5), with AVX-512 hidden from the nodes, packets of 9,000 bytes, and 30,000 terminals. Two things differ from the previous runs besides the code:

- Every machine had `deploy/90-tilbury.conf`, with its larger TCP buffers.
- The clocks were set to the first machine's before each run. The gateways and nine of the ten client machines had been 50 to 67 ahead, and the tenth, in the largest payee's region, 10.
  If that was so in the previous runs too, their latencies between such a pair were wrong by about 50.

The changes were measured together here. Each one's own gain is in its entry: [cold connections](cold-connections.md), [the largest payee](largest-payee.md), [commit feeds](commit-feed.md), [failure domains](failure-domains.md) and [the ledger](ledger-scaling.md).

## The surge and the region's failure

The first three columns are the 15 s at 250,000/s. The 24 s at 40,000/s before them had a p99 of 1,859, 1,869 and 2,027. The loss applied to every packet that a machine sent, also to its own region and to clients.

| where the time goes | limit | surge, 10 million accounts | surge, 100 million, and a real largest payee | surge, 10 million, 1% loss | region failure at 20,000/s, 100 million, and a real largest payee |
|---|---|---|---|---|---|
| executed per second |  | 246500 | 243211 | 242554 | 19964 |
| paid terminals per block |  | 10064 | 9946 | 10135 | 3519 |
| submit to verified: p50; p99 | 1374; 1802 | 1618; 2107 | 1963; 2984 | 2192; 2938 | 1494; 1950 |
| - real terminals |  | 1578; 2102 | 1798; 2870 | 2134; 2944 | 1502; 1973 |
| - largest payee |  | 1648; 2114 | 2046; 3072 | 2230; 2938 | 1495; 1942 |
| - other terminals |  | 1572; 2093 | 1779; 2840 | 2131; 2938 | 1490; 1955 |
| - bridge |  | 1578; 2125 | 1782; 2869 | 2123; 2914 | 1548; 2059 |
| proposed | 0 | 29 | 91 | 184 | 7 |
| acked | 58; 150; 150 | 128; 216; 337 | 206; 277; 431 | 391; 592; 1019 | 80; 171; 184 |
| executed | 58; 150; 150 | 137; 282; 617 | 244; 421; 1050 | 527; 870; 3411 | 96; 181; 1184 |
| justified | 152; 215; 215 | 353; 402; 887 | 467; 516; 1117 | 763; 898; 3437 | 408; 499; 1195 |
| final at the gateways | 902; 965; 965 | 1021; 1062; 1066 | 1168; 1215; 1223 | 1497; 1553; 1554 | 1024; 1096; 1099 |
| - waiting for: slot; proposer; network; voters |  | 750; 29; 215; 68 | 750; 91; 215; 159 | 750; 184; 215; 403 | 750; 7; 215; 124 |
| one execution |  | 294 | 335 | 247 | 36 |
| CPU µs per transfer; its limit |  | 8.6; 3.0 | 9.6; 3.0 | 8.7; 3.0 | 29.8; 3.0 |
| **validator**: cores; busy with any process |  | 4; 2.55 (3.20) | 4; 2.75 (3.55) | 4; 2.66 (3.40) | 4; 0.99 (2.36) |
| - computing, in cores |  | 2.11 (2.76) | 2.34 (3.11) | 2.11 (2.87) | 0.60 (1.90) |
| - signatures; ledger; network and driver |  | 0.78; 0.77; 0.54 | 0.84; 0.89; 0.56 | 0.80; 0.70; 0.59 | 0.15; 0.14; 0.26 |
| - storage; clients |  | 0.02; 0.00 | 0.06; 0.00 | 0.02; 0.00 | 0.02; 0.00 |
| - threads that wait for a core; the ledger's |  | 1.82 (5.18); 1.00 (2.24) | 2.72 (5.54); 1.33 (2.44) | 2.32 (5.72); 1.09 (2.50) | 0.15 (2.42); 0.08 (1.66) |
| - memory in MiB |  | 4574 (4646) | 15433 (15518) | 4599 (4730) | 15154 (15549) |
| - cores that the host withheld |  | 0.08 (1.15) | 0.11 (1.41) | 0.08 (1.77) | 0.16 (2.11) |
| - the machine's Mbit/s in; out |  | 247 (251); 237 (544) | 246 (249); 258 (535) | 263 (277); 290 (557) | 35 (75); 40 (89) |
| - the machine's disk: % busy; MB/s |  | 3 (8); 45 (47) | 4 (10); 58 (60) | 3 (8); 48 (49) | 2 (11); 6 (33) |
| **gateway**: cores; busy with any process |  | 8; 3.92 (4.29) | 8; 4.12 (4.90) | 8; 3.88 (4.61) | 8; 2.02 (3.24) |
| - computing, in cores |  | 2.92 (3.15) | 3.13 (3.63) | 2.67 (3.36) | 1.19 (2.01) |
| - signatures; ledger; network and driver |  | 0.21; 0.88; 0.62 | 0.22; 0.97; 0.65 | 0.21; 0.78; 0.65 | 0.12; 0.13; 0.31 |
| - storage; clients |  | 0.28; 0.89 | 0.31; 0.94 | 0.16; 0.89 | 0.04; 0.54 |
| - threads that wait for a core; the ledger's |  | 2.85 (4.04); 1.40 (2.01) | 3.35 (4.83); 1.65 (2.35) | 2.24 (6.53); 1.10 (2.97) | 0.46 (2.20); 0.13 (1.58) |
| - memory in MiB |  | 5283 (5387) | 16121 (16167) | 5260 (5344) | 15303 (15668) |
| - cores that the host withheld |  | 0.31 (1.76) | 1.09 (1.84) | 0.49 (1.73) | 0.31 (1.83) |
| - the machine's Mbit/s in; out |  | 234 (322); 123 (315) | 232 (322); 122 (425) | 250 (333); 111 (291) | 43 (78); 33 (67) |
| - the machine's disk: % busy; MB/s |  | 6 (6); 94 (94) | 7 (9); 106 (106) | 5 (10); 93 (94) | 2 (4); 10 (21) |
| **client machine**: cores; busy with any process |  | 8; 2.75 (4.89) | 8; 2.78 (4.35) | 8; 2.75 (4.74) | 8; 1.48 (2.62) |
| - cores that the host withheld |  | 0.40 (1.27) | 0.74 (2.27) | 0.67 (1.42) | 0.31 (1.05) |
| - the machine's Mbit/s in; out |  | 88 (365); 40 (90) | 90 (342); 40 (91) | 84 (340); 40 (88) | 28 (51); 10 (18) |
| - the machine's disk: % busy; MB/s |  | 2 (3); 0 (1) | 1 (6); 1 (20) | 1 (3); 0 (0) | 1 (4); 0 (2) |

A phase has the time from the median block's slot until half, 90% and all of the nodes had finished it. A resource has the figure of the median node, and the highest in parentheses.

## The load curve, with 10 million accounts

| where the time goes | limit | 20000/s from 0 s | 60000/s from 12 s | 100000/s from 24 s | 150000/s from 36 s | 200000/s from 48 s | 250000/s from 60 s | 300000/s from 72 s |
|---|---|---|---|---|---|---|---|---|
| executed per second |  | 19022 | 59233 | 97336 | 148794 | 198468 | 245974 | 293134 |
| paid terminals per block |  | 3920 | 10038 | 10043 | 10114 | 10017 | 10013 | 10102 |
| submit to verified: p50; p99 | 1374; 1802 | 1416; 1853 | 1451; 1862 | 1470; 1875 | 1496; 1918 | 1554; 1973 | 1690; 2299 | 1834; 2376 |
| - real terminals |  | 1434; 1840 | 1473; 1888 | 1476; 1891 | 1492; 1946 | 1528; 1989 | 1654; 2309 | 1768; 2370 |
| - largest payee |  | 1414; 1850 | 1454; 1861 | 1470; 1870 | 1506; 1912 | 1575; 1971 | 1717; 2293 | 1872; 2381 |
| - other terminals |  | 1418; 1858 | 1448; 1866 | 1468; 1880 | 1483; 1923 | 1522; 1978 | 1650; 2309 | 1763; 2370 |
| - bridge |  | 1404; 1834 | 1430; 1838 | 1449; 1866 | 1471; 1901 | 1506; 1955 | 1631; 2266 | 1752; 2341 |
| proposed | 0 | 7 | 8 | 10 | 12 | 18 | 20 | 72 |
| acked | 58; 150; 150 | 74; 165; 186 | 78; 166; 191 | 81; 167; 188 | 85; 173; 222 | 105; 182; 265 | 125; 251; 390 | 181; 289; 439 |
| executed | 58; 150; 150 | 78; 166; 196 | 79; 168; 209 | 86; 171; 235 | 95; 184; 335 | 119; 223; 523 | 145; 332; 1503 | 263; 641; 4996 |
| justified | 152; 215; 215 | 296; 361; 381 | 306; 361; 397 | 307; 373; 386 | 313; 373; 392 | 324; 374; 804 | 379; 412; 1510 | 471; 849; 4825 |
| final at the gateways | 902; 965; 965 | 953; 996; 1033 | 958; 1011; 1022 | 966; 1009; 1031 | 975; 1025; 1030 | 1006; 1058; 1079 | 1074; 1118; 1125 | 1171; 1210; 1214 |
| - waiting for: slot; proposer; network; voters |  | 750; 7; 215; 25 | 750; 8; 215; 38 | 750; 10; 215; 34 | 750; 12; 215; 47 | 750; 18; 215; 75 | 750; 20; 215; 134 | 750; 72; 215; 174 |
| one execution |  | 38 | 77 | 118 | 170 | 232 | 309 | 396 |
| CPU µs per transfer; its limit |  | 27.1; 3.0 | 14.0; 3.0 | 11.4; 3.0 | 9.9; 3.0 | 9.4; 3.0 | 8.7; 3.0 | 8.6; 3.0 |
| **validator**: cores; busy with any process |  | 4; 0.83 (1.20) | 4; 1.15 (1.62) | 4; 1.47 (1.92) | 4; 1.86 (2.53) | 4; 2.26 (3.12) | 4; 2.58 (3.43) | 4; 3.00 (3.50) |
| - computing, in cores |  | 0.52 (0.73) | 0.83 (1.25) | 1.11 (1.49) | 1.48 (2.10) | 1.86 (2.70) | 2.15 (2.96) | 2.51 (3.08) |
| - signatures; ledger; network and driver |  | 0.15; 0.11; 0.24 | 0.24; 0.25; 0.32 | 0.35; 0.37; 0.37 | 0.52; 0.51; 0.43 | 0.66; 0.67; 0.49 | 0.80; 0.79; 0.53 | 0.97; 0.92; 0.60 |
| - storage; clients |  | 0.01; 0.00 | 0.02; 0.00 | 0.02; 0.00 | 0.02; 0.00 | 0.02; 0.00 | 0.02; 0.00 | 0.04; 0.00 |
| - threads that wait for a core; the ledger's |  | 0.09 (1.09); 0.05 (0.52) | 0.22 (2.28); 0.13 (1.16) | 0.40 (2.78); 0.22 (1.39) | 0.71 (4.07); 0.39 (2.04) | 1.23 (5.25); 0.68 (2.42) | 1.91 (5.38); 1.03 (2.45) | 3.25 (5.70); 1.68 (2.50) |
| - memory in MiB |  | 4192 (4230) | 4280 (4317) | 4353 (4391) | 4444 (4491) | 4583 (4637) | 4730 (4788) | 4921 (5013) |
| - cores that the host withheld |  | 0.08 (2.26) | 0.07 (2.26) | 0.08 (1.93) | 0.08 (1.72) | 0.09 (1.61) | 0.05 (1.68) | 0.07 (1.71) |
| - the machine's Mbit/s in; out |  | 33 (34); 29 (89) | 65 (66); 61 (193) | 101 (102); 97 (274) | 152 (155); 147 (394) | 201 (204); 187 (514) | 250 (258); 256 (555) | 305 (319); 347 (565) |
| - the machine's disk: % busy; MB/s |  | 1 (7); 4 (4) | 1 (10); 10 (10) | 2 (10); 18 (18) | 2 (8); 26 (28) | 3 (7); 36 (38) | 3 (8); 46 (49) | 4 (10); 60 (139) |
| **gateway**: cores; busy with any process |  | 8; 2.15 (2.35) | 8; 2.53 (2.65) | 8; 2.86 (3.15) | 8; 3.25 (3.63) | 8; 3.80 (4.11) | 8; 3.96 (4.54) | 8; 4.51 (5.10) |
| - computing, in cores |  | 1.23 (1.34) | 1.62 (1.73) | 1.94 (2.14) | 2.24 (2.49) | 2.78 (2.99) | 2.90 (3.30) | 3.46 (3.86) |
| - signatures; ledger; network and driver |  | 0.12; 0.12; 0.32 | 0.20; 0.29; 0.40 | 0.22; 0.43; 0.44 | 0.19; 0.59; 0.49 | 0.20; 0.75; 0.54 | 0.23; 0.88; 0.62 | 0.25; 1.00; 0.66 |
| - storage; clients |  | 0.02; 0.65 | 0.05; 0.69 | 0.12; 0.77 | 0.18; 0.79 | 0.43; 0.86 | 0.26; 0.93 | 0.60; 0.95 |
| - threads that wait for a core; the ledger's |  | 0.25 (1.06); 0.09 (0.27) | 0.62 (2.49); 0.27 (0.99) | 1.08 (3.12); 0.47 (1.38) | 1.55 (4.90); 0.74 (2.36) | 2.69 (5.79); 1.21 (2.76) | 2.86 (5.55); 1.41 (2.69) | 4.65 (7.94); 2.13 (3.90) |
| - memory in MiB |  | 4335 (4361) | 4492 (4534) | 4648 (4683) | 4875 (4927) | 5119 (5170) | 5377 (5494) | 5664 (5723) |
| - cores that the host withheld |  | 0.79 (2.81) | 0.78 (3.19) | 0.71 (3.02) | 1.19 (3.75) | 0.82 (3.07) | 0.72 (2.26) | 0.68 (2.21) |
| - the machine's Mbit/s in; out |  | 40 (52); 53 (87) | 67 (91); 53 (112) | 100 (136); 75 (165) | 149 (204); 99 (227) | 194 (266); 110 (280) | 238 (326); 126 (338) | 289 (394); 147 (391) |
| - the machine's disk: % busy; MB/s |  | 1 (2); 6 (6) | 2 (5); 21 (22) | 3 (7); 38 (38) | 4 (10); 56 (57) | 7 (11); 105 (106) | 6 (11); 97 (100) | 10 (16); 154 (233) |
| **client machine**: cores; busy with any process |  | 8; 1.38 (2.10) | 8; 1.66 (2.47) | 8; 1.89 (3.08) | 8; 2.25 (3.69) | 8; 2.61 (4.55) | 8; 3.01 (5.07) | 8; 3.07 (5.38) |
| - cores that the host withheld |  | 0.18 (1.65) | 0.33 (0.91) | 0.28 (0.89) | 0.43 (1.33) | 0.53 (2.35) | 0.75 (1.75) | 0.36 (1.94) |
| - the machine's Mbit/s in; out |  | 23 (47); 10 (14) | 42 (111); 15 (28) | 58 (172); 21 (41) | 73 (250); 29 (59) | 81 (312); 36 (76) | 95 (389); 42 (92) | 109 (453); 49 (110) |
| - the machine's disk: % busy; MB/s |  | 1 (2); 0 (0) | 1 (3); 0 (0) | 1 (2); 0 (0) | 3 (6); 0 (0) | 1 (4); 0 (0) | 2 (3); 0 (0) | 2 (6); 0 (0) |

## What gives way

1. **One short block costs five seconds of backlog.** With 100 million accounts, the first eight seconds of the surge had a p99 of 2,078 to 2,281. Then a starved seat proposed 75,625 transfers instead of 187,500. It had not yielded,
   because the block before was a backup's, and only a first seat's proposal counts as evidence of being late. The next blocks had up to 265,000, took 430 to 475 to execute, and made their successors late. Two of those were short again, for an untraced reason.
2. **There is little room above the surge.** A block of 250,000/s is final at the gateways 70 later than one of 40,000/s with 10 million accounts, and 215 later with 100 million. The validators still leave 1.25 of 4 cores idle, while their threads wait for 2.7.
   Other processes, mostly the tunnels, take 0.4 of the busy cores. The curve's 250,000/s had 2,299, so the 2,107 has no margin.
3. **Loss delays the batches.** A block is executed 527 after its slot instead of 137, with the same CPU time. Batches above 32 KiB use TCP, and a lost segment costs a round trip. [Datagrams](cold-connections.md) are the measured alternative.
   With packets of 1,500 bytes, a batch has six times as many chances to lose one.
4. **A starved validator violates P4's limit for trailing.** One trailed for 4.6 s at 300,000/s, and one for 8.4 s in the surge with loss. Their hosts withheld 1.7 cores. The chain kept finalizing.
5. **A restart takes 16 to 44 s**, with a median of 24, against the target of 15. On one validator, loading the state took 18.5 s, of which 43% was the kernel's first touch of memory, and replaying 60 blocks took 5 s more.
6. **Terminals that lost a connection in the region's failure** were current again after 0.6 s at the median, and 6.9 s at the p99, against 5 s. That figure counts from the latest fault, so it can include time under a cap.
   On one machine, the same scenario has a finality gap of 1.9 s in about one run of three ([failure domains](failure-domains.md)). This run had none.
7. The CPU time per transfer did not fall: 8.6 µs against 8.3 to 8.6. The ledger's threads stayed at 0.77 cores, so its gain on one machine does not show here. The network and the driver, which now expand short paths, rose from 0.46 to 0.54.
   A validator's machine receives 247 Mbit/s instead of 302, which is 125 bytes per transfer with the votes and the packets' headers.
