# Promise check

An independent check of [the promises](../docs/promises.md), by a model that wrote none of the product or the checker.

## Method

Every run has 45 seats, 15 standby validators, 5 gateways, 2,000 terminals, the bridge, 3,000 transfers/s, 1 million
accounts and the reference network's delays. `bench` judges it, and then the Python checker judges its history.

```sh
tilbury bench --network NETWORK.json --terminals 2000 --history history \
    --seed SEED --epoch-length EPOCH --duration-s SECONDS --random-faults GAP
```

All 65 nodes shared one 32-core virtual machine with builds and simulations, at a higher priority than those. The cluster
alone takes about 11 cores in steady state. Seeds were drawn at random before their first run. A seed was repeated only on
a newer commit, with the same flags. No limit of either checker was changed.

## Runs

| run | commit | seed | epoch, seconds, gap | mean load | faults | handoffs | longest resume | `bench` | checker |
|--:|---|--:|---|--:|--:|--:|--:|---|---|
| 1 | abc412d | 20741 | 60, 240, 10; 100,000 accounts | 130 | 18 | 4 | 0.6 s | pass | pass |
| 2 | abc412d | 7221 | 60, 270, 6 | 171 | 22 | 4 | 4.7 s | pass | **P4/stall** (1) |
| 3 | a13b7ab | 25827 | 60, 250, rolling restart | 209 | 45 | 5 |  | pass | pass |
| 4 | ece9b46 | 13714 | 40, 270, 6 | 205 | 23 | 4 | 9.2 s | **P4** | **P4/stall** (4), **P4/trailing_node** (1) |
| 5 | ece9b46 | 5928 | 40, 270, 4 | 174 | | | | interrupted after 30 s, for a newer commit | not run |
| 6 | 326262c | 13714 | 40, 270, 6 | 197 | 24 | 5 | 2.6 s | **P4** | **P4/stall** (4), **P4/trailing_node** (1) |
| 7 | 326262c | 7221 | 60, 270, 6 | 182 | 22 | 4 | 2.4 s | pass | pass |
| 8 | 6927ea6 | 5928 | 40, 270, 4 | 112 | 27 | 5 | 1.9 s | pass | **P4/stall** (1) |
| 9 | beb2782 | 13714 | 40, 270, 6 | 67 | 24 | 5 | 1.5 s | pass | pass |
| 10 | 4819274 | 5928 | 40, 270, 4 | 47 | 27 | 5 | 1.5 s | pass | **P4/stall** (1) |
| 11 | 4819274 | 22223 | 60, 270, 6; votes 200 ms late | 55 | 22 | 5 | 2.2 s | pass | pass |
| 12 | a91ed80 | 26050 | 60, 270, 6 | 115 | 22 | 4 | 1.1 s | pass | pass |
| 13 | a91ed80 | 28256 | 60, 250, rolling restart; 100,000 accounts | 116 | 45 | 5 |  | pass | pass |

The completed runs cover 53 minutes and 9.5 million transfers. The resume time runs from the moment at which a
quorum is up again, after any wait at start, to the next final block. The rolling restart sends SIGKILL to one of the 45
first validators every 5 s and starts it again.

## Findings

**Result on the final commit, a91ed80:** a random fault run and a rolling restart, side by side, passed both checkers
(runs 12 and 13). Two misses of P4's 3 s bound are open, and are described below. Of the three seeds that had failed, 7221
passed on 326262c, 13714 passed in run 9, and 5928 still fails; none of them was repeated on a91ed80.

No cluster run violated P1, P2, P3 or P5, signed conflicting votes, exceeded a lag of 3 or left a transfer unresolved. Every
failure is a pause of finality above 3 s, or a node that trailed by more than 3 s.

### The first blocks after a stall held the whole backlog (runs 2 and 4)

After an 11.6 s partition, finality took 9.2 s to resume. Each slot's proposer built another rival block with the whole
backlog, four at one height. Every node fetched, verified and executed each, the machine saturated, and no quorum of acks
formed. This is also the stall of 3 to 5 s that the checker's author had put down to an overloaded machine: the load
amplifies it, but the feedback was the product's. 326262c limits blocks to twice their parent after a stall, and does not
request batches again while they arrive. The same seed's longest resume fell from 9.2 to 2.6 s.

### Payers multiplied the backlog (runs 6 and 8)

Run 6 still paused four times, all after a restart of everyone, with every core busy. After a 14 s stall a validator had
received 27.7 MB of batches for about 10.6 MB of transfers. During a stall every gateway looks stale, so the SDK sent all
unsettled transfers to the next one, again and again. In run 8 gateways refused 61,576 transfers as `overloaded`. A
profile of a recovery also had a third of the nodes' CPU time in the kernel's zeroing of pages. beb2782 changes the
resubmission, limits repeats of batches and raises the allocator's purge delay. Their gains were not measured separately,
and the machine was quieter from run 9 on. The binary of run 9 was d139d5c plus the change of beb2782.

### Open: a restart of everyone during a partition (seed 5928)

Everyone restarted at a handoff, and a partition left neither side a quorum. Finality resumed 4.1 s (run 8) and 4.4 s
(run 10) after the partition ended. A validator's 3 s wait at start begins only when a quorum has answered it, which is a fixed rule of the design.
`bench` starts P4's clock after that wait, and the checker 3 s after the process starts, so only the checker fails. The
checker was left as it is, because this does miss "finality resumes within 3 s of reconnection".

### Open: a lock on a dropped block (simulator seed 5000805)

`tilbury simulate --seeds 5000000..5001000`, a range that development had not used, had one failure, which
replays on a91ed80. Finality stops for 7.7 s, which is 3.2 s beyond the bound. A colluder completes a
certificate for a block whose parent then loses to a rival. The nodes drop the block, request it from each other in vain,
and stay locked until the 6 s expiry. Remembering the IDs of dropped blocks should release the lock; that was not tried.

### Two earlier doubts

- **A restart of everyone takes more than 3 s.** That is by design: a starting validator waits 3 s for a final block that
  cannot come. In run 1 the first final block came 7.6 s after the kill: 3.4 s until the median process had loaded its
  state, 3.9 s for connecting and the wait, and 0.3 s more. Both checkers allow for the wait.
- **Resumed nodes report `is_caught_up` while they are behind.** The flag falls only when the node hears that it is more
  than 3 blocks behind, so it is stale between SIGCONT and the first messages. Such a node shows an old final block, never
  a wrong one. The checker tests the time to catch up as `P4/trailing_node`.

## Review of a changed test

`each_row_is_paid_and_fulfilled_once_while_clients_and_gateways_are_killed` now truncates an unterminated last line of the
output file before it starts the next process (51e5d0f). Before, the next process appended to that fragment, and the test
failed on invalid JSON.

**It is as strict for P5.** The assertions on balances, on the result file and on exactly one database row per sequence
number read no output. Every complete line is still compared with its row, and a repeated one still fails. Two things are
no longer noticed: a repeated line that the kill also cut, at most one per kill, and a product that writes a line in
several system calls. The first would have to hit only cut lines to escape; the second is not promised. Both versions pass
if nothing is printed at all; `single_payments_reach_every_kind_of_verifier` covers the printing.

## Documents

Tried on a `devnet` cluster, as a user (abc412d); each behaved as documented:

- a repeated `--batch`, and one with an edited amount
- a semicolon file with a title, decimal commas, equal rows, a formula and a total; its rerun, a copy and a symbolic link
- a terminal's restart, and a proof file with one changed bit
- a transfer that timed out and expired without a quorum, whose rerun paid exactly once

Corrected: two pages said that a frozen client's evidence always slashes, but that needs two certificates for one height.
`docs/promises.md` states the limits that the requirements leave out: the wait at start, the capacity assumption, and that
P5 covers the database row and not an external effect.
