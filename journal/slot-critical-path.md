# Shortening a slot's critical path without changing proofs

## Problem

At e9de842 a validator spent 6.1 µs per transfer, near the 5.6 of a bare prototype, yet latency degraded from 72% CPU. A header holds
its own receipts root, so a vote waited for the proposer's execution and then for the voter's. Median ms from the slot's start, with four
validators on 2 cores each, 240,000/s and blocks of 180,000 (four runs):

| event | loaded | idle |
|---|--:|--:|
| built and proposed | 89–154 | 6 |
| proposal arrives | 189–250 | |
| block durable, in the log and in `signer/` | 283–350 | |
| executed; vote | 347–433; 350–437 | |
| the gateway publishes the parent | 387–506 | 170 |

Fetching (3 ms) and the state root were not on the path.

## Options

[`patches/deferred-execution.patch`](patches/deferred-execution.patch) applies to e9de842, and has a switch in `TILBURY_EXPERIMENTS` for each option.
It is for timing only: its receipts root is unauthenticated, and no restart reads its log. Each run's p99 and refusals on a busy machine; † marks disk stalls.

| switch | 240,000/s | 290,000/s |
|---|---|---|
| none | 2,151; 2,332; 2,505 (0.2%); 2,769 (1.0%) | 2,975 (3.7%); 3,471† (1.3%); 3,711† (6.0%) |
| A `deferred`: the child's header has the receipts root | **1,977; 1,987** | 2,559 (4.3%) |
| B `limits`: separate limits for proposals and admission | 2,115; 2,180 | 2,758† (1.2%) |
| C `write_ahead` | 2,163 | |
| D `groups=8192` | 2,183; 2,255 | |
| `announce` | 2,142; 2,387 | |
| `exclusive`: no verification during an execution | 2,119; 2,798 (0.7%) | |
| **`announce` + B + C + D** | 2,076 | 2,204 |
| A + B + C + D | 1,924; 3,212† | 1,947; 1,983 |
| those and `late_verification`, which changes validity | | 1,908; 1,915 |

Deferred execution gains the most. But it changes every terminal and the bridge contract, and gains one execution, which is 26 ms at 20,000/s.
We chose announcements. B and D were already in the code. Executing a block in parts before its slot could hide the remaining execution too.
It needs an executor that can pause, and was [built later](execution-in-parts.md).

## Announcements

The proposer sends the block's content before it executes it. Every node runs the proposer's own code on that content, and keeps the result
under the resulting hash. The ledger hides it until a proposal asks for that hash, so no rule depends on an announcement. A backup's wait
derives from its own execution time, which would fall to zero, so the early execution counts in it.

Four validators on 4 pinned cores each, on an idle machine without AVX-512 IFMA, both overloaded by signatures. One run each, before and after
the commit that also added the writes below:

| median ms from the slot's start | built | a quorum has executed | the first gateway publishes |
|---|--:|--:|--:|
| plain, 120,000/s admitted | 92 → 82 | 298 → 196 | 357 → 246 |
| national mix, 250,000/s offered | 159 → 148 | 434 → 274 | 483 → 331 |

The simulator charges nothing for a write's size, so it shows announcements alone. With executions of 30 to 60 ms, `healthy` went from a
p99 of 1,918 to 1,880.

**What failed.** On links of 1.7 Mbit/s, the announcement delayed the proposal behind it, and the acks split. `capped-links` with 15 seats, eight seeds:

| announcement | p99 |
|---|--:|
| none | 1,972–2,032 |
| whole digests | 2,046–2,876 |
| 8 bytes of each digest | 1,980–2,151 |
| **those, and dropped from the send queue after one execution's time** | 1,943–1,976 |

The capacity had counted each execution twice. Counting it once let executions grow to 600 ms, so that rounds outlasted their slot: the overload
test's p99 was 4,882 against a limit of 3,500. It now counts 1.5 times.

An announcement pins and fetches nothing. Missing batches are nearly always on their way, and a request would double them.

## Writes

Once the execution is hidden, the write that used to overlap it is exposed: 72 to 85 ms in the prototype, and 5 ms with `write_ahead`. That gain was not measured alone again.

| option | verdict |
|---|---|
| Write the batches at the announcement | Enough only for a disk that writes a block in one execution's time, about 340 MB/s. It handles what arrival has not |
| **Write them on arrival, 2 MiB at a time, without an fsync** | The log's format already allowed batches before their block. Any peer could fill the disk, so the budget is 125% of the last block |
| Let a block refer to the previous segment | It would save rewriting the batches that straddle two segments, but changes the format and the pruning |
| Copy the batches to `signer/` on arrival too | Doubles the disk traffic: 172 MB/s at 500,000/s |
| **A hard link to the segment in `signer/`** | Survives the loss of `blocks/`, which is why [the copy exists](bugs/certified-block-is-lost-with-two-logs.md). It does not survive damage to that file itself. Blocks below 1 MiB, and those on another file system, are still copied |

## The next bottlenecks

`ledger_benchmark`, 187,500 transfers per block on 4 busy cores, two alternating runs; the block hashes are equal. Median ms of an execution:

| transactions | CPU before | CPU after | wall before | wall after | change |
|---|--:|--:|--:|--:|---|
| keyed invoice payments | 747; 751 | 248; 245 | 514; 563 | 164; 175 | read at fixed offsets, as keyed transfers are |
| 1,000 legs each | 129; 117 | 109; 111 | 101; 88 | 64; 69 | the cache misses of 64 recipients overlap |
| keyed transfers | 254; 251 | 243; 290 | 203; 198 | 187; 236 | none |
| plain transfers | 157; 122 | 122; 118 | 93; 87 | 87; 89 | none |

At 20,000/s of the national mix, an execution fell from 43 to 26 ms. A keyed transfer still costs two plain ones. The profile shows the key table's
cache misses, its shard splits and the page faults of its growth.

| change | gain alone |
|---|---|
| The verifiers' capacity counts weight, not signatures | Before, 1,000,000/s with 80% legs got 128,000/s, no more than single transfers. After, 400,000/s got 370,000/s. Admission changed in between too |
| A gateway's concurrent submissions accumulate for up to 16 ms while no flush is due | One gateway at 25,000/s: 0.79 and 0.85 cores before, 0.77 and 0.74 after |
| Late votes are verified before the slot, and attestations at the announcement | Two pairings less before an ack, about 2 ms by arithmetic |
| `prefault_bytes` of 2 GiB | None in a surge to 110,000/s: a p99 of 2,050 with it and 2,038 without. It stays off by default |

A gateway that admits all of 80,000/s still spends 19 µs per transfer. Its profile is flat: signatures 20%, thread switches 8%, the allocator 7%, page faults 5%.
Entries that share their request's buffer would save some of the allocations, but one waiting transaction would then retain the whole request.

## Rooflines

The idle machine had no IFMA. A signature cost 20 µs there instead of 4, and the rest of a transfer 5 µs. So its four cores end near 160,000/s,
where those with IFMA end near 650,000/s. **250,000/s, 500,000/s and 1,000,000/s were therefore not shown.** One run each:

| load, four seats | CPU | roofline | cores used | p99 |
|---|---|--:|--:|--:|
| 130,000/s, plain | 4 cores, no IFMA | 160,000 | 3.4 | 2,141 |
| national, 20,000/s to 110,000/s within a second | the same | 185,000 | 2.4 | 2,050 in the surge |
| 400,000/s with 80% legs | the same | 450,000 | 3.3 | 6.6% refused |
| national, a step from 3,000/s to 62,000/s | 1 busy core, IFMA | 140,000 | 0.44 | 2,114 in the surge |
| 400,000/s with 80% legs, one seat, in memory | 3 busy cores, IFMA | 1,000,000 | 1.2 | nothing refused |

With seven seats on 2 cores each, two of them limited to a quarter of a core, a surge to 45,000/s had a p99 of 1,974.

## Where the milliseconds of `reference` go

The network needs 1,800 ms. On 32 cores without IFMA, for 30 s without a handoff:

| seats | terminals | p99 of final at a gateway | p99 of verified | p99 of the fleet's queueing |
|--:|--:|--:|--:|--:|
| 45 | 100 | 1,838 | 1,859 | 7 |
| 15 | 60,000 | 1,805 | 1,862 | 18 |
| 45 | 60,000 | 1,878 | 1,936 | 57 |

So the system adds about 60 ms, and sharing one machine adds 75: about a thousand terminals compute a pairing at the moment when 65 nodes
verify the next quorums. At a handoff, every terminal verifies the new set, and six seconds have a p99 of 2,100 to 3,000. Sharing verifications between terminals would hide that,
but real terminals cannot, so the harness does not. Only separate machines can show 1,920 at full size.

Alternating with e9de842, in order:

| scenario | e9de842 | now |
|---|---|---|
| `reference`, 40 s with a handoff | 2,170; 1,971; 1,998 | 2,330; 2,014; 2,019 |
| four seats, in the phase of 70,000/s | 1,979; 1,994; 1,984 | 1,965; 1,960; 1,963 |
| `national` with a handoff | cannot run it | 1,931 (an earlier commit); 2,203; 1,971 |

`reference` was slower in all three pairs, by 21 to 160 ms. Its proposals leave 2 to 6 ms sooner, and its nodes and fleet use about 5% more CPU of a saturated machine.
The cause is not traced. The first pair and the run of 2,203 waited up to ten times longer than the others for the host's CPUs.

## After all changes together

Four more alternating pairs of `reference` without IFMA, in order: 2,027, 1,941, 1,971 and 1,958 for e9de842, and 2,272, 2,269, 1,962 and 1,966 for 4b967533. A validator uses 9% more
CPU, and the ranges do not overlap. The two slow runs lost their time between the proposal and its justification, whose p99 was about 660 ms against 472 for e9de842, and one had 246 disconnections.
The host's waits do not explain them. The cause is still not traced. The next step is a profile of a validator with 45 seats at 3,000/s, with and without announcements.

With IFMA, 500,000/s on 4 cores refused 2.9% in one run, although validators used only 3.1 cores: 6.4 µs per transfer, for a roofline of about 620,000/s. The p99 of the wait for a slot was
1,974 ms. So admission or the slot's critical path gives way before the CPU does. The other runs of that machine are in [one-machine.md](one-machine.md).
