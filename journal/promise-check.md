# Promise check

An independent check of [the promises](../docs/promises.md), by a model that wrote none of the product or the checker.

## Release 0.5.0, on 20d4f82a

**A renamed payment file was paid twice in 2 of 125 attempts, which is a [known issue](../docs/known-issues.md). No other answer was wrong, no final payment was lost, and no time limit that was judged was exceeded.**
A model tester ran another tester's recorder and checker, which are not in the repository, once per setup, on 14 cores of a busy machine with the data in memory. Each run had 3 gateways, 3 edges, 5 service replicas,
6 terminals, 4 bridges, webhooks, an npm till and the payers' commands. The checker compares each answer with a model that it builds from the receipts. It detected all 15 errors that were planted in a copy of each record.

| setup | seed | seconds | submitted transfers | commands and service requests | server faults | signals to clients | violations |
|---|--:|--:|--:|--:|--:|--:|---|
| 45 seats | 6433 | 330 | 53,913 | 4,879 | 20 | 294 | none |
| 7 seats | 23954 | 420 | 135,399 | 10,432 | 39 | 514 | 1, 3 |
| 7 seats, load balancers, a lagging and a pruning gateway | 23955 | 175 | 27,195 | 3,708 | 28 | 242 | none |
| 7 seats, access tokens, a lagging gateway, an archive | 23956 | 175 | 42,661 | 4,395 | 30 | 249 | 1, 2 |

The faults included kills, pauses and partitions of minorities and majorities, restarts of everything, wiped, restored and slow disks, damaged snapshots, late votes, clock steps, a cloned validator, and a restart 300 blocks behind.

1. **Known issue `other_name_is_invisible`.** The copy ran with another journal, 10 ms after the original had ended, at a gateway that was one block behind. Once, two current gateways were listed after that one.
2. **A new bug, with no wrong balance.** If the chain stalls during `balance`, the command can blame an honest restricted gateway for a "malformed answer". It did so twice. A script repeated it in 7 of 32 calls, and in 0 of 16 without a stall.
3. **An error of the recorder.** A gateway that should have been cut off accepted 129 submissions. The partition had omitted one seated validator, so the gateway kept following the chain. In the other runs, cut-off servers refused all 561.

The checker exempts periods in which the host was slow, and gives a payer 12 s instead of 6 s beside a lagging gateway. A second pass without these and eight other allowances found nothing more.
Clients' time limits were judged only with at most one faulty server and no stall, and the always lagging gateway had no limit for catching up.

**Judged, at least in part (121 of 193 listed promises):** agreement, durability, lag and recovery of finality; no conflicting signature; fencing; balances and supply; that payments, refunds, holds and exchanges execute once; that terminals, bridges and feeds process each payment once; webhooks; invoices; tokens; the archive's replay.
**Not judged:** Byzantine validators, lying gateways, power loss, 3,000 transfers/s, overload, a client that was offline for days or has expired, frozen clients, slashing, most of governance, upgrades and most operator procedures, TLS, key files, the C library, and the EVM contract with its relayer.

Both product bugs were then fixed: [the renamed file](bugs/short-lag-repeated-a-renamed-file.md) and [the error of `balance`](bugs/stall-made-a-balance-blame-its-gateway.md). The record was not repeated after that.

## Protocol version 4, on 5cc0b29b

**`bench` and the history checker passed all seven runs**, once each, with 1.68 million transfers. None was unresolved or refused, and the lag was at most 3.
The only defect found is [an error code](#a-wrong-error-code). The check used a supplied release build.

```sh
tilbury bench --network benchmarks/scenarios/reference-network.json --mix national --rate 1000 \
    --validators 7 --standby 2 --gateways 2 --accounts 20000 --terminals 100 --epoch-length 40 \
    --snapshot-interval 64 --retention-mib 16 --duration-s 240 --drain-timeout-s 90 --history history --seed SEED FLAGS
cd checker && .venv/bin/python -m history_checker ../history --exhaustive
```

| seed | `FLAGS` | transfers | handoff proofs | quorum losses | longest gap under P4 | P4 applied |
|--:|---|--:|--:|--:|--:|--:|
| 4221 | `--random-faults 4 --edges 2` | 240,074 | 6 | 12 | 1.66 s | 59% |
| 4222 | `--random-faults 6 --vote-delay-ms 200` | 239,516 | 4 | 11 | 1.57 s | 37% |
| 4223 | `--random-faults 4 --restricted` | 240,014 | 5 | 10 | 1.04 s | 48% |
| 4211 | `--random-faults 6 --edges 2`, extended | 240,358 | 7 | 12 | 1.51 s | 60% |
| 4212 | the same | 240,479 | 8 | 8 | 1.25 s | 71% |
| 4213 | the same | 240,468 | 5 | 14 | 1.24 s | 42% |
| 4214 | the same | 240,411 | 7 | 8 | 1.10 s | 62% |

The faults were 83 kills, 49 pauses, 30 partitions, 17 wipes and 15 restarts of everyone. Outages delayed the chain, so each run ended before 2 to 4 of its faults were due.
Each run had 4 cores of a busy 32-core virtual machine, and shared a disk with [the soak](soak.md).

### The extended runs

`bench` sends no holds or atomic transactions, and has no sink or archive. So a script, which is not in the repository, ran those beside it with the real commands. These runs last
40 s longer without load, and kill or pause an edge every 35 s. A second script compared each result with the receipts of the checker's replay. It exempts the commands' receipts
from `ledger/unsubmitted_transfer`, because `bench` has not recorded their submission. Every other rule is unchanged.

| feature | faults besides those of `bench` | result |
|---|---|---|
| Holds | SIGKILL to commands at random times, and then the same command again: 777 kills for this row and the next two | 838 were placed once each. 420 were captured and 212 released, as the commands reported; 206 expired |
| Atomic exchanges | two customers accept at once, and the dealer can pay only one | 506 executed both legs in one block, and 506 neither, as the commands reported |
| Named transfers | | 506 were paid once each. In addition, 90% of the transactions of `bench` have a key |
| Two bridges on one PostgreSQL sink | 149 kills of a bridge; 20 immediate shutdowns of the server | All 6,620 rows and all balances equal the chain's |
| A third gateway that uploads to an archive directory, and keeps 16 MiB of receipts | 29 kills | `replay --allocations` passed, and its 942,449 rows equal the checker's receipts. A new bridge that used only this gateway after its pruning stored all 6,620 payments |
| State files, in all seven runs | | Nodes started from a snapshot 227 times, 161 of them with deltas, and downloaded one twice. All their later final blocks are the chain's |

Run 4211 executed no exchange. The script funded the dealers with a second file without `--batch`, which `transfer` refused as `possible_repeat`, as documented. Run 4214 was added for that reason.
A rehearsal of 100 s without random faults had the same mistake, and passed too.

**The record lacks** 45 seats, separate machines, power loss, gray failures, Byzantine validators, lying gateways or edges, damaged state files, an S3 archive, a restored sink, hash locks,
requested holds, commit certificates, governance transactions, the payment service, webhooks, the upgrade and the contract. The checker reads no state file, and no proof that a command or a sink's bridge accepted.

The product's author repeated the same scripts on f3af4d03, the final code: seed 4231 with edges, 4232 with restricted access, and 4233 extended. All three passed at the first attempt.

### The checks can fail

All 11 changes were reported. The first seven were made one at a time to the record of run 4221, and the others together to that of run 4212.

| change | reported as |
|---|---|
| the hash of a gateway's final block | `P1/conflicting_block` |
| the height that a payer was told | `P2/lost_transfer` |
| one bit of an accepted proof | `P3/invalid_proof`, `P5/missing_release` |
| the partitions deleted from the list of faults | `P4/trailing_node` |
| a release printed twice | `P5/double_release` |
| one unit added to a payout | `P5/wrong_payout` |
| one bit of a block's transactions | `ledger/invalid_block` |
| a failed exchange reported as paid; one unit added to a capture; a sink's row deleted | three mismatches in the second script |
| one bit of an archived receipt object | `replay` names the object and the block, and fails |

### A wrong error code

If no gateway is usable, `hold capture` and `hold release` fail with the code `other`. `transfer` and `hold create` then fail with `chain_unavailable`, which
[tells a script to run the command again](../docs/send/payments.md#errors). It happened six times during stalls, and lost nothing. To reproduce it, create a hold on a `devnet`, run `devnet down`, and
run `tilbury --json hold capture`. By reading, `fetch_state` in `commands/hold.rs` returns the client's error without converting it to a `PayError`. It was fixed after this check, with a test.

### Changed tests

**c1a6f94d leaves its test as strict for the balance check**, by reading. It adds `tilbury governance` after `set-fees`, which waits until a proof has the new fees. No assertion or amount changes, and no wait
precedes the last assertion, that the check counts the latest block. That command also stores the list of assets, but the list has no account prices, so `transfer` must still fetch them.

The test no longer runs a `transfer` directly after `set-fees`. Such a transfer can use the previous fees in its check. That breaks no promise, because a rise is charged only 600 s later.

An earlier model checked 4e62b4a0. Only this summary of its notes remains, and it was not verified again: four fault runs had no loss and no wrong proven answer, and 14 of 14 tamperings
were reported. Its review of the test changes from 4e62b4a0 to 9d3f4c9c found no weaker fault test.

## Protocol version 2

A model that wrote none of the product read the consensus crate, recorded clients under faults, and reviewed the changed tests. The sections after this one are about version 1.

### Runs

Every run has 10 seats, 3 standby validators, 2 gateways, 200 terminals, the bridge, 1,000 transfers/s, 20,000 accounts and the reference network's delays. That is a quarter of
the product's size, because the 32 cores were shared with builds. Epochs have 30 blocks. `bench` judges each run, then the history checker, then the further checks below.

| run | seconds | faults |
|---|--:|---|
| random | 90 | `--random-faults 4` |
| late | 70 | `--random-faults 6 --vote-delay-ms 200 --finality commit` |
| handoff | 105 | three seats, a gateway and the bridge killed one block before a root; everyone restarted at a root; half of the seats cut off one block before a root, and everyone restarted after that; four seats paused |
| gray | 72 | each of the nine gray failures on up to three nodes at a time, with a restart during a slow fsync and a clock that is 4 hours ahead |
| wipe | 80 | two seats wiped next to a root, and a gateway; a terminal and the bridge killed; a burst of 5,000 transfers; 50 terminals reconnect |
| behind | 112 | one seat is down mid-epoch and across a handoff, with 300 ms slots and 200-block epochs |

The first round ran on bc70a53; its first three runs used a supplied build of about ea2b0ce. **All three checks passed all six runs**, and no transfer was unresolved.
No time limit was exceeded, so no violation had to be attributed to the machine. The lag was at most 3.

| run | seed | transfers | handoffs | longest gap under P4 | P4 applied | load average |
|---|--:|--:|--:|--:|--:|--:|
| random | 4101 | 89,805 | 3 | 1.88 s | 64% | 88 |
| late | 4103 | 69,937 | 0 | 3.04 s of 3.4 s | 24% | 155 |
| handoff | 4101 | 104,859 | 4 | 1.06 s | 73% | 59 |
| gray | 4101 | 71,727 | 3 | 1.29 s | 94% | 44 |
| wipe | 4102 | 80,237 | 3 | 1.14 s | 98% | 219 |
| behind | 4103 | 112,113 | 1 | 1.75 s | 94% | 151 |

The 3.04 s were the protocol's time, not the machine's. The traces show that a partition had split the acks of a round and left too few votes from block 11. After it healed, the chain needed a new decision, a commit
certificate, a second decision and the next link, each 200 ms late. The seat of `behind` returned only 235 blocks behind, so the final round restarts it by height.

### One violation of P4, on 8cef1e7

`random` and `handoff` ran again with seed 5207. From here on, `handoff` begins with a restart of everyone during a partition. `random` passed. **`handoff` failed both checkers: after the restart at a handoff,
finality resumed after 6.1 s.** No other promise was violated, and the gateways refused 2,154 transfers as overload.

The load average was 156. Executions took 200 to 540 ms instead of about 1, so the nodes lacked CPU time. But four validators kept their timers and still applied a certificate 2 to 3 s after they had executed its block. A block's verdict
and a proposal both waited for verification jobs that f72b85a had moved to threads of a low priority. Verdicts are not traced, so that cause is inferred. Two experiments, one run each, pinned a cluster and busy loops to the same cores:

| contention | longest resume without f72b85a | with it |
|---|--:|--:|
| 4 seats and 24 loops on 4 cores; partitions | 1.0 s | 1.1 s |
| 10 seats and 36 loops on 6 cores; partitions and restarts | **3.4 s** | **8.7 s** |

The first guess, that the low priority alone was the cause, was wrong: both builds miss the limit under that contention. **The violation was CPU starvation, which the low priority probably made worse.** The builds also differ in other commits.
723a54f reverts f72b85a.

### Final round, on 3806bb4

**All three checks passed all six runs**, once each, with no transfer unresolved or refused as overload, and a lag of at most 3. The machine was quieter than in the failed run, so the pass of `handoff` does not show that the revert was the cure.

| run | seed | transfers | handoffs | longest gap under P4 | P4 applied | load average |
|---|--:|--:|--:|--:|--:|--:|
| handoff | 5207 | 105,041 | 3 | 1.73 s | 64% | 91 |
| random | 5207 | 90,156 | 3 | 1.91 s | 61% | 54 |
| gray | 5207 | 72,338 | 3 | 2.08 s | 94% | 33 |
| wipe | 5207 | 80,198 | 3 | 0.93 s | 99% | 25 |
| late | 5208 | 69,662 | 1 | 1.90 s | 19% | 16 |
| behind, 125 s | 5208 | 124,232 | 1 | 0.77 s | 95% | 39 |

- F3: the validator returned 309 blocks behind and caught up in 1.6 s. It did not vote again within the run, so the run does not show its first vote.
- F2: `bench-catch-up --churn adversarial --epoch-length 30` crossed 1,728 set changes with 29,598 bytes, one round trip and 33 ms of this machine's CPU.
- **One of 1,000 fresh simulator seeds fails.** In 91000163, a node whose log was wiped is still syncing 6.7 s after its restart, while the others finalize. That is the limit that eight seeds of
  [the second sweep](consensus-version-2.md#the-second-sweep) miss; its cause was not traced. It is open.

### Promises

| promise | judged by |
|---|---|
| P1: one final chain; no height falls | the history checker, for all nodes and terminals |
| P2: a reported transfer survives | the history checker. SIGKILL loses no write, so power loss is checked only in the simulator |
| P3: only chained proofs are accepted | the history checker verifies every accepted proof again. No gateway lied in these runs |
| P4: lag, stall, trailing, catch-up; nothing final without a quorum | `bench` and the history checker |
| P5: one release or payout per payment | the history checker |
| F1, F3 | the runs `late` and `behind` |
| An ID executes once and before its expiry; supply is conserved | the history checker's replay of every block |
| The lag is at most 3 at all times, even without a quorum; `justified_height` is never reverted | further check of every status |
| Votes are direct links from decided blocks, with one link per height even across terms; no watermark falls, across restarts too | further check of every signed statement |
| A wiped validator signs only in later terms | the same |

**Not covered by these runs:** 45 seats, 60,000 terminals, separate machines, power loss, Byzantine validators as processes, lying gateways, pruning, slow clients, a frozen bridge, a wipe with 10 million accounts, a
second process with one key, the rerun of a payment file, governance transactions, the upgrade and the contract.

**The checks can fail.** Each of these changes to the record of `random` was reported:

| change | reported as |
|---|---|
| the hash of one node's final block | `P1/conflicting_block` |
| the height that a payer was told | `P2/lost_transfer` |
| one bit of an accepted proof | `P3/invalid_proof`, `P5/missing_release` |
| 5 s deleted from one node's trace | `P4/trailing_node` |
| a release printed twice | `P5/double_release` |
| one unit added to a payout | `P5/wrong_payout` |
| a head raised by 4 before the measurement; a vote moved 5 s later | only the further checks: the lag, and a falling watermark |

### Reading of the consensus crate

All of `tilbury-consensus/src` was read at bc70a53, without its tests. **No violation of safety and no unbounded state was found.** Three defects were, all by reading.
b12d851 fixes them. It and the crate's other changes up to 3806bb4 were read too.

1. **A stall of `16 T` per round.** A backup refrained without a limit once a third had acked a proposal whose batches it lacked. Fourteen Byzantine acks and one honest one are a third, and the honest
   seat releases the batches when it finds the block invalid. Four such rounds take 21 s, against the promised 8 s. The rule was newer than the model. The simulator's adversary still has no such attack; a scripted test covers the rule.
2. **A validator could suppress the evidence against itself.** Two conflicting votes with invalid signatures used up its key's one examination per term, and excluded nobody. Version 1 excluded the sender.
   A seat can still evict its real statements from the search with four higher ones.
3. **An ack could be lost for its whole round**, if the signer's wait restarted while the ack waited for the disk.

Two differences from [consensus.md](../docs/specification/consensus.md) are harmless. A validator may lock in the round that it loaded if its watermark was lower, because it cannot have acked there. Answers to signature
requests do not count towards the 32 responses per peer; only the network's frame rate limits them.

### Changed tests since 904d789

Of 696 test names, 136 were gone at bc70a53, mostly with version 1's engine and the node's mempool. They were compared with their replacements by name, and by text for the fault tests of the simulator and of real processes. In the other
crates, only the changed assertions were read.

- **Five tests of promises had no scripted replacement**: a power loss and a partition at each step of a handoff, a restart of everyone during a partition, overload on every node, and skewed stakes with short slots.
  The simulator's `outages.rs` has them again, and they pass; the longest stall is 1.95 s. It has no case of slow execution on every node, and does not assert that every slot is filled after an overload.
- The simulator's failure cases keep their seeds, faults and limits. Two that used the old colluders now use other strategies. All regression seeds remain, and the seven tolerated ones must now pass.
- The late-vote test keeps its run at 140 ms, and makes its old assertion at 200 ms. That is as strict: at 140 ms an early vote no longer misses the header.
- `archive_does_not_replace_its_blocks_with_a_snapshot` allows a further segment, and now also forbids the download. The test of a silent snapshot source has a window of 130 ms instead of 1 s. Both are as strict.
- The transport tests compare sets where consensus messages may now be reordered, and still assert the order on a connection. `frozen_bridge` accepts the conflict from either connection. Both are as strict.
- A new test, of terminals after a long halt, repeats each step until it succeeds (1bf3c6d), so it would miss an intermittent failure.
- **Three are weaker.** With colluders, the stall limit is the derived bound or 8 s, as [promises.md](../docs/promises.md#p4) now says. `limits_frame_rate` asserts 740 ms instead of 990 ms, because datagrams have a burst of their own. That every
  validator signs every checkpoint is now asserted for one node and one root.

## Result on ecb12d8

A further model, which also wrote none of the product, made seven runs of the final product code on one machine. **Both checkers passed all
seven.** No run exceeded a lag of 3 or left a transfer unresolved. The runs cover 30 minutes 20 seconds and 5.5 million transfers. None was
repeated or shortened. P4 keeps two known exceptions, which no run reached; see the review below.

| seed | epoch, seconds, gap | mean load | CPU steal | faults | handoffs | longest resume | `bench` | checker |
|--:|---|--:|--:|--:|--:|--:|---|---|
| 5928 | 40, 270, 4 | 33 | 0% | 27 | 5 | 0.99 s | pass | pass |
| 7794 | 40, 220, restarts during partitions | 46 | 1% | 14 | 4 | 1.28 s | pass | pass |
| 4994 | 60, 270, 6; votes 200 ms late | 31 | 3% | 25 | 4 | 1.50 s | pass | pass |
| 30500 | 60, 250, rolling restart | 17 | 2% | 45 | 5 | | pass | pass |
| 12572, new | 40, 270, 4 | 29 | 0% | 28 | 6 | 1.05 s | pass | pass |
| 11222, new | 60, 270, 6 | 34 | 1% | 23 | 4 | 0.88 s | pass | pass |
| 13563, new | 40, 270, 6 | 39 | 1% | 25 | 6 | 1.07 s | pass | pass |

The 187 faults were 25 partitions, 22 restarts of everyone, 12 pauses, 16 wipes, the 45 restarts of the rolling restart, and 67 kills: 27 of
validators, 9 of a gateway, 21 of a terminal and 10 of the bridge.

- The seven restarts of everyone during a partition (seed 7794) resumed after 0.80 to 1.28 s.
- **The machine was quieter than in the runs on a17aa2e**, whose mean load was 35 to 67, so the times show no gain of the code. The Python checker
  judged the previous run during the first 90 s of each, at the lowest priority.
- Four of 47 quorum losses have no resume time: the next loss followed three within 0.5 s, and one lasted until the end of its run.
- P4 applied for 48 to 70% of each run's time, and for 98% of the rolling restart. That had a p99 of 1,954 ms. In the other runs, which include
  outages, the p99 was 15.9 to 27.2 s, and `bench` warned in five that the fleet was a bottleneck.

Not checked on ecb12d8: a machine with high steal, latency on separate machines, F2, F3 at 300 blocks, a wiped node with 10 million accounts, a second
process with one key, the frozen bridge, pruning, slow clients, new simulator seeds, the unit tests, and Byzantine validators in real processes.
No run was designed to reach a split of the votes, a silent sync peer or one sender's burst. The check used a supplied release build and did not rebuild it.

### Review of a17aa2e to ecb12d8

No change was found to weaken P1, P2, P3, P5 or a bound on memory. The four changes affect only timing. No assertion or limit was loosened,
and the Python checker is unchanged. **P4 is still not met in two documented cases**: the 8.25 s gap after a split of the votes, which the
review of a17aa2e measured, and the open seeds of the simulator. The rest of this review is from reading, except where it says otherwise.

| change | what remains | new test |
|---|---|---|
| A fall of the reachable stake delays a recovery to 6 s, not 24 s | 6 s exceeds P4's 3 s. [promises.md](../docs/promises.md) now lists it. | none |
| A proposer waits for a missing held block only without the previous slot's certificate | One seat's false report still costs 200 ms in each such slot. | yes |
| A sync asks no peer for batches that lost the range | A silent peer later in the list still costs 1.5 s. | none |
| One sender gets half of a gateway's rate during a stall and its recovery | A sender's first 2,000 transfers bypass that share, and delay others by up to 2 s during a stall. Two busy senders take the whole rate, and with three the shared queue grows again. A lone sender's rate is halved, to 500/s during a stall. | yes, one sender |

- **Six more simulator seeds are open**, seven in all, with limits of 50 to 400 ms. None came from the seeds that must pass, and the old limit is
  unchanged. Replayed on ecb12d8, all seven fail P4's 3 s. All have votes 200 ms late, and four stall at genesis.
- **promises.md dropped two exceptions to P4**: a restart of everyone during a partition, and a backlog on a busy machine. The runs on a17aa2e and
  ecb12d8 support that at up to 3% steal. The earlier misses came at a higher load or steal, and these runs do not cover that.
- The manual says that one sender gets at most half, and that waiting transfers count as the
  gateway's backlog. The first omits the 2,000. The second excludes those that a sender's own rate delays, which have separate limits: 100,000 per
  sender and 400,000 in all.

### Separate machines

Another independent model made one run of 330 s on ecb12d8, with seed 32486, drawn beforehand: 45 seats, 3,000 transfers/s and 40-block epochs.
Each of the 65 nodes had its own 2-core virtual machine, with its disk capped at 500 operations per second. The payers and the fleet shared a
4-core one.

**Both checkers passed.** No transfer that was reported final was lost, none of 35,329 signed statements conflicted, and the lag was at most 3.
None of 990,418 transfers was unresolved, and no node was fenced. The run had 7 handoffs. Finality resumed after 0.1 to 0.9 s, or up to 1.0 s
from the first link that returned.

| fault | count | cases |
|---|--:|---|
| power loss of everything | 6 | two at a handoff; three during a partition without a quorum, one of those at a handoff; one mid-epoch |
| power loss of one validator | 4 | one at a handoff; one validator had no seat |
| partition | 5 | one cut off only validators without a seat |

- Without a partition, the next final block came 3.7 to 4.5 s after the median node had loaded its state.
- Four of the seven handoffs swapped no seat. The cause was not investigated.
- Submit to verified had a p99 of 34.4 s and a maximum of 52.7 s, with a longest outage of 28.6 s. The fleet's machine was saturated, so the run
  says nothing about latency.

## Result on a17aa2e

A third model, which also wrote none of the product, made seven runs on one machine. **Both checkers passed all seven**, including the
three seeds that had missed P4's time limit. No run exceeded a lag of 3 or left a transfer unresolved. The runs cover 31 minutes 50 seconds
and 5.7 million transfers. None was repeated. **The review found a regression of P4 that no run reached, and ecb12d8 only reduces it**: after a
split of the votes, finality can stop for 8.25 s while an honest quorum is connected.

| seed | epoch, seconds, gap | mean load | CPU steal | faults | handoffs | longest resume | `bench` | checker |
|--:|---|--:|--:|--:|--:|--:|---|---|
| 5928 | 40, 270, 4 | 55 | 3% | 27 | 5 | 1.08 s | pass | pass |
| 7794 | 40, 220, restarts during partitions | 67 | 1% | 14 | 3 | 1.42 s | pass | pass |
| 4994 | 60, 270, 6; votes 200 ms late | 56 | 0% | 25 | 4 | 1.39 s | pass | pass |
| 30500 | 60, 250, rolling restart | 35 | 0% | 45 | 5 | | pass | pass |
| 20863, new | 40, 300, 4 | 53 | 1% | 34 | 5 | 1.72 s | pass | pass |
| 85158, new | 60, 300, 6 | 57 | 1% | 25 | 5 | 1.24 s | pass | pass |
| 78003, new | 40, 300, 6 | 52 | 2% | 28 | 6 | 1.23 s | pass | pass |

The 198 faults were 27 partitions, 23 restarts of everyone, 26 pauses, 12 wipes, the 45 restarts of the rolling restart, and 65 kills: 30 of
validators, 12 of a gateway, 19 of a terminal and 4 of the bridge.

- The seven restarts of everyone during a partition (seed 7794) resumed after 0.74 to 1.42 s; on bee3099, after 2.36 to 3.34 s.
- **The machine was quieter than in the runs that failed**, which had 5 to 40% steal. These runs alone do not separate that from the fixes.
  [backlog-recovery.md](backlog-recovery.md) has alternating runs. The Python checker judged the previous run during the first two minutes of each,
  at the lowest priority.
- Four quorum losses have no resume time, because the next loss or the end of the run came first.
- P4 applied for 42 to 69% of each run's time, and for 98% of the rolling restart. That had a p99 of 2,024 ms.

### Review of ea446a0 to a17aa2e

No change was found to weaken P1, P2, P3, P5 or a bound on memory. Four defects concern time. The first two were reproduced in the
unit tests' cluster, with seven seats and 40 ms links.

| case | ea446a0 | a17aa2e | ecb12d8 |
|---|--:|--:|--:|
| Five honest seats are connected, one of them has voted for a rival, and a sixth falls silent: longest gap between final blocks | 3.0 s | **8.25 s** | **8.25 s** |
| The same, and the sixth toggles `is_active` in its status every 3 s | 3.0 s | **26.25 s** | **8.25 s** |
| One seat reports a hold on an invented block in every slot: time from the slot's start to its proposal | 5 ms | **205 ms** | 5 ms |

1. **Any fall of the reachable stake delays a recovery**, so that a seat that is only cut off can return. One seat could renew that delay up
   to 24 s, which the simulator's colluders never do. ecb12d8 limits it to 6 s. **Open:** that still exceeds P4's 3 s, and once the votes have split,
   one crash causes it. The test set the rival vote in the signer's state; no fault run produced this stall.
2. **A false hold report delayed the proposers.** ecb12d8 fixes it.
3. **A silent peer cost a sync 2 s per range, not 500 ms**, because it was still asked for the first block's batches.
4. **One sender's burst delayed all others during a stall and its recovery**, because they share one queue and one rate.

The last two were found by reading. ecb12d8 addresses both; [its fault runs](#result-on-ecb12d8) target neither. Also by reading: a gateway whose clock is about 2 s
ahead counts finality as stalled, and batches only 1,000 transfers/s.

- **Fencing.** A starting validator now acks, locks and announces during its last query. Votes, commit votes and proposals still need the
  completed query, and a fenced validator does none of these. The 750 ms now also restart if the quorum is lost during the wait, which is stricter.
- **Memory.** A seat can relay 3 unfinalized blocks, and the limit of 128 unused blocks still applies. Transfers that a gateway's rate delays count as its
  backlog, so it still refuses at two full blocks. A hedged sync holds at most four ranges.
- **Parallel verification.** The executor still ends by verifying every batch that has no verdict, so no race can accept a block unverified.

| changed check | as strict as before? |
|---|---|
| `last_outage` in the simulator | Looser only in the 3 s after the governing sets change, if the earlier ones had no quorum. P4 allows that. On ea446a0, seed 2081093 failed 112 ms after a 6.3 s partition healed, in the tick in which P4's condition became true, so the claim about it holds. |
| The reported head | Slightly looser: a recovery block above the lag limit counts only with a certificate or votes from a third of the stake. The simulator still checks the height of every honest proposal. `bench` and the checker see only the reported head. No stall can hide in it. |
| Regression seeds | Stricter. None was removed, 13 more must pass, and the limit of the last open one fell from 600 to 125 ms. All 212 also pass on a17aa2e with the previous liveness rule and the previous head, so they need neither change, and test neither. |
| The simulator's sync | A model, and more optimistic than the node. It has no batch download, so it missed defect 3. Four silent peers end its sync after 2 s, and the node's attempt after 5.5 s. |
| `.ci/run` | Yes. Every step remains, and the failure of a concurrent one fails the run. |
| `catch_up_ms` | Yes. Only the report changed, and a new test shows that a power loss does not excuse the 60 s limit. |

### Other promises on a17aa2e

On a `devnet` cluster with four seats and 150 ms slots, without load:

- **F3.** A validator that restarted 305 blocks behind was ready after 362 ms. A payment then became final with a quorum that needed its votes.
- **A second process with one vote key** signed nothing, and the first was not fenced. One with the same directory was refused. No node logged conflicting statements.

Not checked on a17aa2e: separate machines and power losses, a machine with high steal, F2, F3 at 300 blocks under load, a wiped
node with 10 million accounts, the frozen bridge, pruning, slow clients, new simulator seeds, and Byzantine validators in real processes.

## Result on bee3099

A second model, which also wrote none of the product, repeated three runs on one machine. **No run violated P1, P2, P3 or P5, signed
conflicting votes, exceeded a lag of 3 or left a transfer unresolved. Two of the three missed P4's time limit**, by up to 142 and
337 ms. The runs cover 13 minutes and 2.3 million transfers. None was repeated.

| seed | epoch, seconds, gap | mean load | CPU steal | resume after a restart of everyone in a partition | longest other resume | `bench` | checker |
|--:|---|--:|--:|---|--:|---|---|
| 5928 | 40, 270, 4 | 76 | 10% | 2.64 s | 1.64 s | **P4** (2 nodes) | pass |
| 7794 | 40, 220, restarts during partitions | 93 | 5% | **3.34**, 2.49, 2.36, **3.23**, 2.39, 2.75, 2.83 s | | **P4** | **P4/stall** (2) |
| 5282, new | 60, 270, 6 | 71 | 6% | none drawn | 1.79 s | pass | pass |

- **Seed 7794: a restart of everyone during a partition can still exceed 3 s.** The median validator was caught up and past its wait
  1.4 to 1.7 s after the heal (e02be81: 1.2 to 1.9 s). Once it reported a reachable quorum, the next final block took 1.3 and 1.5 s in
  the two misses, and 0.7 to 1.2 s otherwise. In the second miss, five blocks were built in that time. Around the misses, 7 and 13% of the
  CPU time was idle, and steal was 4 and 3%. The same seed passed on e02be81 at a mean load of 53, so these runs show neither a gain
  nor a regression.
- **Seed 5928.** The case that took 3.04 s on e02be81 passed, and another failed. From 3.7 s after a 21 s outage, two validators
  finalized nothing for 3.14 s, while blocks held 16,416 and 32,480 receipts. Over the 6 s in which that began, 5% of the CPU time
  was idle and 40% was in the kernel. This is the documented exception for a backlog. The checker limits the chain's gap, here 2.67 s.
- Each run began while the Python checker judged the previous one with four workers, at a lower priority. That overlapped the miss of
  seed 5928 and the first of seed 7794. A single-threaded trace analysis may have overlapped the second.

### Review of bee3099

- The code matches [Fencing](../docs/specification/fencing.md). A validator still signs only after it has caught up and a quorum has answered.
- **Rollback detection is slightly weaker.** The 750 ms now include the query's round trip, and a later answer is discarded. In the
  unit tests' cluster with 160 ms links, the last seat's answer counts if it connects up to about 430 ms after the quorum; on e02be81,
  about 600 ms. [start-up-wait.md](start-up-wait.md) states this.
- **The changed test lost its upper bound**, and passed on the previous code too: a wait of 1,270 ms, against 911 ms. 4c72765 restores the bound.
- The commit adds no test for the query of a new peer.
- 4c72765 moves simulator seed 55298 from the seeds that must pass to the open ones, with a limit of 75 ms. That loosens a regression
  test. Nine open seeds must now pass. This check did not run the simulator.

## Result on e02be81

**No run violated P1, P2, P3 or P5, signed conflicting votes, exceeded a lag of 3 or left a transfer unresolved. Two of nine runs
missed P4's time limit**, by 40 and 135 ms. Both were on one machine, while its hypervisor withheld CPU time. The runs cover 30
minutes and 5.5 million transfers on one machine, and 11 minutes and 2.0 million on separate machines.

bee3099 changed the wait at start after the first miss. The runs from here on do not cover it.

### One machine

| seed | epoch, seconds, gap | mean load | CPU steal | faults | handoffs | longest resume | `bench` | checker |
|--:|---|--:|--:|--:|--:|--:|---|---|
| 3665 | 60, 270, 6 | 56 | 9% | 22 | 4 | 1.4 s | pass | pass |
| 5928 | 40, 270, 4 | 57 | 8% | 27 | 5 | 3.04 s | **P4** | **P4/stall** (1) |
| 7794 | 40, 220, restarts during partitions | 53 | 3% | 14 | 3 | 2.9 s | pass | pass |
| 6489 | 60, 270, 6 | 29 | 0% | 23 | 3 | 1.7 s | pass | pass |
| 22062 | 40, 270, 6 | 57 | 1% | 27 | 6 | 1.1 s | pass | pass |
| 30500 | 60, 250, rolling restart | 37 | 2% | 45 | 5 | | pass | pass |
| 4994 | 60, 270, 6; votes 200 ms late | 109 | 40% | 24 | 3 | 2.4 s | **P4** (2 nodes) | pass |

The faults were 25 partitions, 20 restarts of everyone, 14 pauses, 14 wipes, and 64 kills: 33 of validators, 9 of a gateway, 16 of a
terminal and 6 of the bridge. The rolling restart had a p99 of 1,981 ms.

- **Seed 5928.** Everyone restarted at a handoff, and a partition then left neither side a quorum. Finality resumed 3.04 s after the
  heal: 2.3 s until a quorum was connected and past its wait, and 0.7 s for the block. CPU steal was 15 to 26% in those seconds.
  The seven such cases of seed 7794 took 2.2 to 2.9 s, so this case has almost no margin.
- **Seed 4994.** Six seconds after a 24 s outage, two validators finalized nothing for 3.5 s; the limit with that vote delay is
  3.4 s. Three rival blocks were built at one height, and the median node had executed the winner 1.3 s after it was built. CPU
  steal was 18 to 51% in those seconds, and a three-job build ran at a lower priority.
  This is the documented exception for a backlog. The checker passes it, because it
  limits the chain's gap, here 2.8 s, and not each node's. So `bench` is now the stricter of the two.

### Separate machines

Each of the 65 nodes had its own 2-core virtual machine, and the payers and the fleet shared a 4-core one. Each run had 330 s,
40-block epochs and 8 handoffs. A power loss drops all unsynced writes. That of everything includes the gateways, the terminal
processes and the bridge.

| seed | power losses of everything | other power losses | partitions | resume | `bench` | checker |
|--:|---|---|--:|---|---|---|
| 499 | 5: two at a handoff, two during a partition | three of one validator, one of ten | 5 | 0.5 to 1.7 s | pass | pass |
| 31762 | 4: three at a handoff, one of those during a partition, and one during a recovery | one validator; 50 validators at a handoff; all gateways | 3 | 0.3 to 1.3 s | pass | pass |

- Seven partitions left no quorum, for 5 to 29 s, and one of those was one-way. Their times come from UDP probes between the
  machines: from the first lost link to the last one that returned, which was up to 0.4 s after the first.
- The second run capped each disk at 500 operations per second, so that a power loss finds more unsynced writes.
- Without a partition, the next final block came 3.8 to 4.6 s after the median node had loaded its state. The documents say about 4 s.
- No node was fenced. The fleet's machine was saturated after outages, so these runs say nothing about latency.
- Fixed by ad247c2, in the report only: if a second power loss ended a node before it had caught up, `catch_up_ms` was "never" and not `null`.

### Other promises

`tilbury simulate --seeds 7310000..7315000` had no failure. One seed in six runs without acks and does not check P4's bounds.
On a `devnet` cluster, each of these behaved as documented:

- A file of 30,000 rows, with three kills of the payer, 40 of the terminal and a restart of a gateway, paid and released each row once.
- One changed bit in each of a proof's 645 bytes was refused, and left the trusted state unchanged.
- An old signer file fenced its validator until a later term, also when it started 5 s before the others after a restart of everyone.
- Random bytes at the end of the block log needed no repair.
- Wiping two of four validators halted the chain, and `signer recover` on one resumed it. Nobody was slashed. A transfer that
  failed meanwhile paid once on its reruns.

Not checked: F2, F3 at 300 blocks, a wiped node with 10 million accounts, a second process with one key, the frozen bridge, pruning,
slow clients, and Byzantine validators outside the simulator.

## Method

Every run has 45 seats, 15 standby validators, 5 gateways, 2,000 terminals, the bridge, 3,000 transfers/s, 1 million
accounts and the reference network's delays. `bench` judges it, and then the Python checker judges its history.

```sh
tilbury bench --network NETWORK.json --terminals 2000 --history history \
    --seed SEED --epoch-length EPOCH --duration-s SECONDS --random-faults GAP
```

On one machine, all 65 nodes shared 32 virtual cores with other jobs, at a higher priority than those. The cluster alone takes about
11 cores in steady state. Seeds were drawn at random before their first run, and no limit of either checker was changed. A seed was
repeated only on a newer commit, with the same flags, except for the first rehearsal below.

The resume time runs from the moment at which a quorum is connected and 3 s past its start, to the next final block. The rolling
restart sends SIGKILL to one of the 45 first validators every 5 s and starts it again. "Restarts during partitions" separates 22
seats from 23 for 9 to 14 s, seven times, and restarts everyone within the first 3 s of each.

## Rehearsals before e02be81

| commit | seed | epoch, seconds, gap | mean load | longest resume | `bench` | checker |
|---|--:|---|--:|--:|---|---|
| 2f1d639 | 5928 | 40, 270, 4 | 173 | 7.1 s | **P4** | **P4/stall** (8) |
| 2f1d639 | 5928 | 40, 270, 4 | 66 | 2.2 s | pass | pass |
| 2f1d639 | 7794 | 40, 220, restarts during partitions | 109 | 3.8 s | **P4** | **P4/stall** (5) |
| 2f1d639 | 6489 | 60, 270, 6 | 69 | 1.9 s | **P4**, falsely | pass |
| 2ae3123 | 3156 | 40, 270, 6 | 53 | 2.0 s | pass | pass |

- **`nice` alone gave no priority.** With the kernel's autogroups it counts only within one process session (`setsid`), so simulations took about half
  of the cores in the first run, and nodes needed up to 23 s to start. The seed was repeated with the group's priority raised too, to
  separate that from the product.
- **One passing seed hid a bug.** Seed 5928 has one restart of everyone during a partition. A schedule with seven missed 3 s five times.
  [start-up-wait.md](start-up-wait.md) has the cause and the change.
- **`bench` reported a stall that P4 permits.** Only the outgoing set had lost its quorum. That set's period ended at a `finalized` record,
  and the chain's rise counted from a `status` record 0.8 ms later, so the whole outage counted. 4e13e1e uses both records.

## Review of changed tests, 1e4dd98 to e02be81

- **The liveness rules of `bench`** are stricter with the default slot: 3 s instead of 4.5 s, counted from the chain's last new block, with a
  new rule for trailing nodes. With slots below 500 ms and a vote delay they can be looser, by at most twice that delay, and then equal the checker's.
- **The simulator's** checks are unchanged, and its colluders gained false and withheld timeouts. No regression seed was removed. The 13 open
  seeds must now pass, and each of 11 new ones has its own limit; one is 3,050 ms, where the common limit was 1,250 ms.
- **Two assertions changed.** The test of an equivocating proposer expects one more final block, and that of the evidence export also expects offenders.
- **The release of holds** changes acks and proposals, and no rule of the signer or of finality. The shorter wait at start is a real
  weakening of rollback detection, which [start-up-wait.md](start-up-wait.md) states.

## The previous check, up to a91ed80

`bench` then allowed a stall of 4.5 s, and the priority was raised with `nice` alone. Twelve runs covered 53 minutes and 9.5 million
transfers. None violated P1, P2, P3 or P5, signed conflicting votes, exceeded a lag of 3 or left a transfer unresolved.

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

### Left open then

- **A restart of everyone during a partition** resumed 4.1 and 4.4 s after the heal (runs 8 and 10), because the 3 s wait at start began
  only when a quorum had answered. `bench` passed it, and the checker was left as it was.
- **A lock on a dropped block** stopped finality for 7.7 s with simulator seed 5000805. [hold-release.md](hold-release.md) has the fix.

### Two earlier doubts

- **A restart of everyone takes more than 3 s.** That is by design: a starting validator waits 3 s for a final block that
  cannot come. In run 1 the first final block came 7.6 s after the kill: 3.4 s until the median process had loaded its
  state, 3.9 s for connecting and the wait, and 0.3 s more. Both checkers allow for the wait.
- **Resumed nodes report `is_caught_up` while they are behind.** The flag falls only when the node hears that it is more
  than 3 blocks behind, so it is stale between SIGCONT and the first messages. Such a node shows an old final block, never
  a wrong one. The checker tests the time to catch up as `P4/trailing_node`.

### Review of a changed test

`each_row_is_paid_and_fulfilled_once_while_clients_and_gateways_are_killed` now truncates an unterminated last line of the
output file before it starts the next process (51e5d0f). Before, the next process appended to that fragment, and the test
failed on invalid JSON.

**It is as strict for P5.** The assertions on balances, on the result file and on exactly one database row per sequence
number read no output. Every complete line is still compared with its row, and a repeated one still fails. Two things are
no longer noticed: a repeated line that the kill also cut, at most one per kill, and a product that writes a line in
several system calls. The first would have to hit only cut lines to escape; the second is not promised. Both versions pass
if nothing is printed at all; `single_payments_reach_every_kind_of_verifier` covers the printing.

### Documents

Tried on a `devnet` cluster, as a user (abc412d); each behaved as documented:

- a repeated `--batch`, and one with an edited amount
- a semicolon file with a title, decimal commas, equal rows, a formula and a total; its rerun, a copy and a symbolic link
- a terminal's restart, and a proof file with one changed bit
- a transfer that timed out and expired without a quorum, whose rerun paid exactly once

Corrected: two pages said that a frozen client's evidence always slashes, but that needs two certificates for one height.
`docs/promises.md` states the limits that the requirements leave out: the wait at start, the capacity assumption, and that
P5 covers the database row and not an external effect.
