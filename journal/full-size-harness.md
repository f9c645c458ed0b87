# A harness that measures the national target

## Problem

The [first runs at full size](full-size-0.5.0.md) showed the limits of the harness as well as those of the nodes.

- The load generator fell 18 to 38 s behind at 400,000 to 625,000/s, and the overload target needs 1,250,000/s.
- The table of where the time goes came from three scripts outside the repository.
- The simulated terminals skipped the comparison of gateways, which a default terminal makes before each release.
- One run lost six shards to the limit of open files, and one in five overloaded runs lost its report to a panic.

A run on 80 machines costs 20 to 40 core-hours, so each of these had to be found or refused before the start.

## The load generator

Four seats with 3 cores each and two gateways carried far less than was offered. The load shards shared 8 cores of an AMD EPYC. Each cell has
three runs of 8 to 12 s, which alternated. The later build also has faster nodes.

| load | p99 of the send lateness before, ms | after | cores before | after |
|---|--:|--:|--:|--:|
| presigned, 625,000/s | 25; 9; 4,125 | 7; 5; 7 | 0.7 to 1.0 | 1.5 to 1.6 |
| through the SDK, 300,000/s | 49; 17; 16 | 17; 14; 17 | 6.5 to 6.8 | 6.7 |
| `--transfers`, 400,000/s from 990,000 senders | 4,298; 6,442; 3,968 | 28; 2; 2 | 6.2 to 7.7 | 3.2 to 3.6 |

So one such machine offers five times its tenth of 1,250,000/s, and 2.5 times what it must if it is one of the two in the largest payer's region.

- **Presigned requests** each slept for a timer tick, even when they were late, which limits a shard to about 1,000 requests per second. Two gateways
  need about that many, which is why only one run in three fell behind. With four gateways on a busy machine, the p99 was 7,789. Without the sleep it was 768, because
  the gateways did not answer, and the new bound of 2,048 requests in flight counts its wait as lateness. A shard now gets at most 125,000/s.
- **The flood obeyed the SDK's backoff**, on connections that it shared with the regular payers. After one status 429, its requests would have failed
  without reaching the gateway, and so would theirs. It also repeated a request that was refused as a whole at every other gateway. Both were found by reading.
- **A transfer file** named accounts whose keys were not cached, and a derivation costs six signatures. It also got shards for its mean rate, not its peak.
- **Wrong guess:** that the SDK's path was late too, behind the tracker's lock. It was not, and is unchanged.

## The time table

The limit of the latency is computed from the plan: a payer reaches the proposer through its nearest gateway, and the votes for the next block go straight to the gateways.
For the reference network, that gives a p50 of 1,374 and a p99 of 1,802, against the 1,371 and 1,800 that were documented.

CPU time is attributed by thread name, from `/proc/PID/task/*/schedstat`. Counters inside the node would also work with one pool for all jobs, but release 0.5.0
has none, and they cannot see the run queue. **If a thread ever runs both signatures and the ledger, `usage.rs` must change.**

**Wrong guess:** the first version split the time until the validators hold a block as justified, and charged 150 ms to the voters on an idle cluster. That is not the path of a payment:
in the same run, the gateways had the votes about 100 ms before the validators. The row now splits the time until a block is final at the gateways.

A cause is named only if the last node differs from the median one by half, and by a margin. Otherwise the report says "not traced".

## Terminals as they ship

A default terminal asks each other gateway in its list for the payment's block. That costs a round trip, and a pairing, because each gateway has its own certificate.
The fleet had listed all ten gateways. It now lists three, as the manual recommends: with two per region, those are its region's two and the nearest other one.

| fleet | CPU time for each paid terminal and block, ms |
|---|--:|
| 0.5.0, without the comparison | 1.5 |
| with it | 3.0 |
| with it, and `--shared-verification` | 0.54 |
| the same, with 3,000 terminals and 950 in each block | 0.40 |

Each is one run with five or three gateways on a busy Xeon, and includes audits and new connections. At 3 ms, the 10,000 terminals of a block keep ten client machines busy for 375 ms,
and that queue would be part of every figure.

**A mistake on the way.** The first version took each payment's time from the SDK's event, which is stamped before the comparison. The fleet made every request, and its latency
omitted them. The row of the real terminals showed it: their median was 240 ms higher.

| option | why not |
|---|---|
| more client machines | 10,000 terminals at 3 ms need 600 cores to finish within 50 ms |
| most terminals on low-priority threads | their latency is then wrong, and the headline would need weights |
| one cache for the whole process, inside the signature check | it would be reachable in every program that verifies |
| **a store that each client is given, behind a feature** | chosen, and off by default. The latency omits about 1 ms for each listed gateway |

[An earlier entry](slot-critical-path.md) refused to share verifications, because real terminals cannot. But real terminals do not queue for each other's cores either.
The ten terminal processes share nothing, so their row is the control.

Real terminals get their delays from a TCP proxy, and not from an option of the command, so the binary runs as it ships. Before, half a round trip was added afterwards, which hid
the comparison and the bridge's wait for a majority. **Latencies of this harness are therefore not comparable with earlier ones.** Compare builds with `--node-executable`.

**The comparison takes half of the latency's budget**, which is the 200 ms between the network's limit and the target. Ten seats and ten gateways carried 300/s with the reference delays,
on four busy cores. Each cell is the p50 and the p99 of one run of 30 s, with `--shared-verification`.

| gateways that a terminal lists | ten real terminals | the fleet without the largest payee | the bridge, which always lists ten |
|---|--:|--:|--:|
| 3 | 1,515; 1,973 | 1,484; 1,942 | 1,651; 2,419 |
| 1, so no comparison and no second region | 1,432; 1,851 | 1,403; 1,838 | 1,610; 2,259 |

The fleet is within 31 ms of the real terminals. The comparison took 67 ms at the median and 239 at the p99. The table's limit leaves it out, because finality does not need it.

What the fleet still omits is the database's fsync, and the handshake of an HTTP connection that has been idle, because its terminals share those connections.

**The largest payee is of the fleet, so two fifths of the payments are verified but not stored.** `--largest-payee-process` makes it a real terminal. In one run at 20,000 payments/s, on four saturated cores that it shared with
the whole cluster, it had a p99 of 4,781 against 2,418 for the fleet. Its own limit was not measured, and the target needs 100,000/s of it in the surge. The `full-` scenarios leave the flag off, so that it cannot hide the nodes'
figures. A claim of the whole target needs one run with it.

**10,000 terminals per block.** A Zipf exponent of 1 over 60,000 terminals pays about 8,000 at 100,000/s and 15,000 at 250,000/s (calculated). A round-robin would be exact, but even, and
needs coordination between shards. So the plan chooses the exponent for each rate. At 40,000/s a block has only 8,300 payments beside the largest payee's, so `full-40000` gives 85% of the recipients a terminal, not 70%.

## Rehearsal

Scaled-down plans ran with `run-host` on loopback addresses of one busy machine. They show that the commands work, and measure nothing.

- Four hosts with two regions ran `full-load-curve` with the nodes of 0.5.0, and `full-flood`. Fifteen hosts with five regions ran `full-surge` and `full-region-failure`.
- Eighty hosts ran the commands below with `full-crash-14`: all 70 nodes, a handoff of 15 seats, 100/s and slots of 2 s. No promise was violated. Every `full-` plan passes the check of open files.
- The surge began with 17 of 300 terminals unsubscribed: they had started before their gateways, and were backing off. Terminals now wait for the gateways.
- A host's results and archive took 24 to 68 KB.
- A shard with 3,000 terminals had at most 8,894 open files, against a bound of 15,512. A gateway had 3,592 against an estimate of 3,103, which had spread the second subscriptions evenly.
  The estimate now puts each at the nearest gateway of another region, as the SDK does. It then showed 17,195 files at one of Virginia's two gateways, because eight of nine
  terminals in London listed the same one. They now take turns, which gives 11,648.
- The first runs on 80 machines then needed no change of the harness. With 100 million accounts, the last node had loaded its state 163 s after the plan was written.

## The commands for 80 machines

The machines are named `${PREFIX}0` to `${PREFIX}79`: 60 validators with 5 cores, then 10 gateways and 10 clients with 8. Within each role, they are ordered by region, as in
[`reference-network.json`](../benchmarks/scenarios/reference-network.json): 12 validators in London, 12 in Virginia, and so on. Their network has those round trips. A process can open 20,000 files.

Build with `cargo build --release -p tilbury`, and copy the executable to `bin/tilbury`, which Git ignores. Then write one plan, just before its run:

```sh
list_hosts() {  # Arguments: the number of the role's first machine, and its machines per region.
    for index in $(seq 0 $(($2 - 1))); do for region in 0 1 2 3 4; do
        echo "$PREFIX$(($1 + region * $2 + index))"
    done; done | paste -sd,
}
write_plan() {
    benchmarks/scenarios/run-scenario "$@" --executable bin/tilbury --plan plan.json --external-delays --open-file-limit 20000 \
        --validator-hosts "$(list_hosts 0 12)" --gateway-hosts "$(list_hosts 60 2)" --client-hosts "$(list_hosts 70 2)"
}
small="--validator-cores 4 --accounts 10000000 --genesis-delay-s 60"
large="--validator-cores 4 --genesis-delay-s 200"

write_plan full-40000 $small --accounts 100000 --duration-s 10 --genesis-delay-s 30 --start-delay-s 20   # a smoke test
write_plan full-load-curve $small
write_plan full-surge $large
write_plan full-region-failure $large
write_plan full-load-curve $small --node-executable bin/tilbury-0.5.0 --protocol-version 5
```

Copy `plan.json` to every machine at once, because the delay runs from the moment when it is written. Writing it takes 105 core-seconds with 100 million accounts.
Each machine runs the first of these commands, and the second merges what they wrote:

```sh
benchmarks/scenarios/run-host bin/tilbury plan.json "$HOST_NAME" "$DATA_DIRECTORY" "$RESULT_DIRECTORY/surge"
bin/tilbury bench report --plan plan.json --report surge.json --plot surge.svg FETCHED_DIRECTORY/*/surge
```

- Synchronize the clocks, which differed by up to 100 ms, and apply `deploy/90-tilbury.conf` on every machine.
- If the CPUs have AVX-512, give `run-host` on the nodes' machines a launcher that preloads `hide_avx512.so`. `--node-executable` would do that too, but then the gateways state no failure domain.
- Keep a copy of each plan, since its report needs it. Give each run its own subdirectory.
- Run the smoke test first. A node that cannot start is reported only at the end of a run.
- The data directory needs 8 GB with 10 million accounts, and 20 GB with 100 million.
- Run the plans of one size consecutively: `run-host` keeps the derived accounts. `harness.last_node_start_ms` then shows by how much the delay can shrink.
- The other rows are `full-40000`, `full-100000`, `full-region-failure-100000`, `full-crash-14`, `full-overload` and `full-flood`. For 1% loss, set it on the network and repeat one of them.
  `full-headroom` needs validators with 8 cores, and no `--validator-cores`.
- Add `--largest-payee-process` to one run of `full-100000`.
- Read the rows `load generator` and `fleet` first. A p99 above 50 ms there is the harness's, and is part of the latency.
- If a shard has no result, `--allow-missing-shards` still prints the nodes' part of the table.
