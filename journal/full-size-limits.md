# Full size: overloads, failures at 100,000/s, and 8 cores

## Question

[The previous runs](full-size-delivery.md) had no load above the capacity, no crashed seats, and no failure above 20,000/s. Does the chain keep its goodput and serve small payers at 1,250,000/s?
What do 14 crashed seats, or a failing region, cost at 100,000/s? And do 45 seats with 8 cores carry 500,000/s? One machine cannot offer that load to 45 seats, so this needs the target's 80 machines.

## Method

**14 crashed seats at 100,000/s meet their target, with a p99 of 1,986. An overload keeps its goodput, but the other payers wait for up to 62 s. A region's failure at 100,000/s misses, with 4,275. And 8 cores execute 396,000/s instead of 500,000.**
Each figure is one run of commit fde5dee2 with 10 million accounts, in milliseconds unless it has a unit.

The machines were AMD EPYC of family 25, which is a generation older than those of the previous runs, with AVX-512 hidden from the nodes. Packets had 9,000 bytes, and the clocks were set first. Ten of the 30,000 terminals were real, and the largest payee was not.
A validator with 4 cores had a fifth for the tunnels. One with 8 had no further core, so the tunnels and the kernel took 0.9 of those.

## The table

The first two columns are the minute at 1,250,000/s. Their latency is that of the 20,000/s which go through the SDK, with its retries. In the first, the excess comes from the national mix, and in the second from 50,000 accounts.

| where the time goes | limit | overload | flood | 14 seats crash at 100,000/s | a region fails at 100,000/s | 500,000/s on 8 cores |
|---|---|---|---|---|---|---|
| executed per second |  | 267685 | 244511 | 99527 | 99631 | 395624 |
| paid terminals per block |  | 3322 | 3484 | 10074 | 10090 | 9296 |
| submit to verified: p50; p99 | 1374; 1802 | 5142; 32947 | 3205; 25997 | 1520; 1986 | 1606; 4275 | 5274; 29517 |
| - real terminals |  | 5075; 32742 | 3245; 26982 | 1520; 2003 | 1558; 2448 | 4493; 28467 |
| - largest payee |  | 5136; 32922 | 3200; 25958 | 1525; 1981 | 1640; 4502 | 5696; 30182 |
| - other terminals |  | 5152; 33050 | 3213; 26010 | 1513; 1989 | 1558; 2446 | 4458; 28339 |
| - bridge |  | 5200; 31846 | 3211; 25434 | 1502; 1974 | 1704; 3549 | 4752; 28851 |
| proposed | 0 | 152 | 93 | 9 | 11 | 238 |
| acked | 58; 150; 150 | 246; 305; 683 | 195; 276; 341 | 89; 169; 190 | 90; 173; 200 | 342; 459; 791 |
| executed | 58; 150; 150 | 360; 591; 1972 | 268; 481; 842 | 93; 178; 220 | 101; 210; 2683 | 498; 933; 25954 |
| justified | 152; 215; 215 | 665; 923; 1989 | 576; 876; 1074 | 402; 452; 519 | 432; 525; 2652 | 710; 1127; 25675 |
| final at the gateways | 902; 965; 965 | 1365; 1429; 1457 | 1261; 1339; 1362 | 1022; 1091; 1106 | 1043; 1941; 2023 | 1462; 1606; 18126 |
| - waiting for: slot; proposer; network; voters |  | 750; 152; 215; 312 | 750; 93; 215; 281 | 750; 9; 215; 117 | 750; 11; 215; 965 | 750; 238; 215; 402 |
| one execution |  | 336 | 366 | 114 | 119 | 441 |
| CPU µs per transfer; its limit |  | 11.3; 3.0 | 12.0; 3.5 | 12.5; 3.0 | 12.7; 3.0 | 10.2; 3.0 |
| **validator**: cores; busy with any process |  | 4; 3.36 (3.64) | 4; 3.33 (3.53) | 4; 1.64 (2.55) | 4; 1.67 (2.16) | 8; 4.98 (6.23) |
| - computing, in cores |  | 3.01 (3.35) | 2.94 (3.24) | 1.24 (2.10) | 1.26 (1.67) | 4.05 (5.17) |
| - signatures; ledger; network and driver |  | 1.33; 1.01; 0.58 | 1.47; 0.84; 0.62 | 0.40; 0.41; 0.37 | 0.41; 0.41; 0.39 | 1.75; 1.44; 0.85 |
| - storage; clients |  | 0.03; 0.00 | 0.03; 0.00 | 0.01; 0.00 | 0.01; 0.00 | 0.05; 0.00 |
| - threads that wait for a core; the ledger's |  | 3.92 (5.36); 1.73 (2.26) | 4.13 (5.48); 1.81 (2.25) | 0.51 (1.65); 0.29 (0.89) | 0.54 (2.35); 0.30 (1.26) | 4.98 (7.95); 2.86 (4.07) |
| - memory in MiB |  | 5130 (5314) | 4956 (5019) | 4510 (5188) | 4597 (5500) | 5259 (6044) |
| - cores that the host withheld |  | 0.10 (0.86) | 0.10 (1.12) | 0.11 (0.64) | 0.12 (1.42) | 0.62 (4.76) |
| - the machine's Mbit/s in; out |  | 322 (354); 420 (526) | 308 (309); 377 (522) | 108 (187); 116 (300) | 107 (229); 104 (471) | 448 (620); 599 (682) |
| - the machine's disk: % busy; MB/s |  | 3 (7); 66 (72) | 3 (6); 58 (63) | 2 (3); 18 (25) | 2 (6); 20 (31) | 7 (23); 95 (103) |
| **gateway**: cores; busy with any process |  | 8; 4.81 (5.33) | 8; 4.53 (5.03) | 8; 3.03 (3.30) | 8; 3.01 (4.07) | 8; 5.88 (6.40) |
| - computing, in cores |  | 3.59 (4.05) | 3.51 (3.80) | 2.05 (2.31) | 2.15 (2.78) | 4.72 (4.95) |
| - signatures; ledger; network and driver |  | 0.31; 1.13; 0.71 | 0.44; 0.92; 0.75 | 0.22; 0.47; 0.44 | 0.20; 0.51; 0.44 | 0.46; 1.33; 0.88 |
| - storage; clients |  | 0.39; 0.99 | 0.35; 0.96 | 0.14; 0.74 | 0.13; 0.73 | 0.60; 1.25 |
| - threads that wait for a core; the ledger's |  | 3.86 (8.03); 1.81 (4.02) | 4.98 (9.52); 2.02 (4.26) | 1.01 (4.48); 0.46 (2.07) | 1.84 (5.00); 0.83 (2.28) | 9.93 (11.66); 4.23 (5.08) |
| - memory in MiB |  | 5822 (5947) | 5684 (5726) | 4845 (4861) | 4941 (5958) | 7236 (7796) |
| - cores that the host withheld |  | 0.29 (2.52) | 0.46 (2.96) | 0.38 (3.88) | 0.61 (3.24) | 0.54 (2.51) |
| - the machine's Mbit/s in; out |  | 427 (840); 115 (241) | 472 (486); 128 (160) | 107 (145); 77 (167) | 110 (222); 80 (279) | 566 (682); 240 (455) |
| - the machine's disk: % busy; MB/s |  | 10 (16); 139 (141) | 9 (17); 122 (123) | 3 (9); 44 (45) | 4 (10); 46 (56) | 11 (19); 199 (201) |
| **client machine**: cores; busy with any process |  | 8; 1.87 (2.78) | 8; 1.87 (2.50) | 8; 2.05 (3.29) | 8; 2.17 (4.04) | 8; 4.58 (5.88) |
| - cores that the host withheld |  | 0.39 (1.59) | 0.99 (2.62) | 0.36 (2.45) | 0.44 (2.60) | 0.68 (2.30) |
| - the machine's Mbit/s in; out |  | 58 (143); 165 (413) | 76 (109); 229 (261) | 59 (179); 22 (43) | 62 (184); 23 (51) | 133 (527); 163 (479) |
| - the machine's disk: % busy; MB/s |  | 1 (2); 0 (0) | 2 (3); 0 (0) | 1 (2); 0 (0) | 1 (2); 2 (2) | 2 (5); 1 (1) |

A phase has the time from the median block's slot until half, 90% and all of the nodes had finished it. A resource has the figure of the median node, and the highest in parentheses.

## What gives way

1. **The other payers of an overload wait in the flood's queue.** All of the excess is before the slot: a p99 of 29 s and 23 s. The goodput was 268,000/s and 245,000/s, memory stayed below 6 GB, and every slot was filled. The latency was normal 4 s and 2 s after the flood.
2. **Threads wait while cores idle.** With 8 cores, a validator used 5.0 while its threads waited for 5.0 more. A gateway used 5.9, and its threads waited for 9.9. So a block of 350,000 took 450 to 560 to execute, proposals were 238 late, and short blocks recurred.
3. **A starved node does not follow.** Validators whose hosts withheld 1.7 of 4 cores, or 1.7 to 4.7 of 8, trailed for 15 to 37 s, which violates P4. So did one gateway.
4. **A region's failure has two peaks.** When its links were first capped, every payee had 2,800 for three seconds. At the third cap, the largest payee rose to 4,500, of which 2,600 were between finality and its receipt. The others had 2,446 over the run.
5. **A restart at 100,000/s takes up to 19 s and 25 s even with 10 million accounts**, so replaying and catching up matter as much as loading the state.
