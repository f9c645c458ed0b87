# Getting transfers to the proposer, and to everyone else

## The baseline

Each gateway broadcast a batch every 10 ms, and validators verified each on arrival. A validator used 0.22 cores: 41% in
verification, of batches of about six signatures, and 35% in the network thread, mostly in the kernel.

## Changes, each measured by itself

Five clusters ran side by side on the same separate machines, with the same seed: 60 validators, 3,000/s, 40 s, one run.
Each had one change switched off.

| build | cores per validator | p50 / p99, ms |
|---|--:|--:|
| all changes | 0.126 | 1,603 / 2,058 |
| a batch every 10 ms, not by the proposer's deadline | 0.145 | 1,566 / 2,019 |
| every batch verified on arrival, not in groups of 512 | 0.158 | 1,572 / 2,019 |
| scalar signature library (`signature-verification.md`) | 0.156 | 1,579 / 2,042 |

The latencies differ by less than the noise: the first cluster had a smaller client machine, and the machines' clocks were
up to 86 ms apart.

**Batches by deadline.** A transfer only has to reach the next proposer before its slot. So a gateway batches every 64 ms,
and ever more often as "slot start minus half the round trip to that proposer" approaches. One batch exactly at the
deadline would be cheapest, but a millisecond of jitter would then cost everything in it a whole slot. The first version
halved the interval. The run above suggested that clock skew made this costly, so each interval is now a quarter of the
remaining time: about 22 batches a slot instead of 75. That last step was not measured by itself.

**Verification in groups.** Only the proposer needs a batch verified early. Batches accumulate until 512 signatures wait,
except at the next proposer. The executor verifies the rest of a block while the acks travel. The first version, which the
table measures, made *every* validator verify on arrival in the last 30 ms of a slot. On one shared machine those 60
simultaneous bursts delayed the proposer, and the p99 from submission to the slot rose from 875 to 980 ms.
With the fix, and with batches also sent densely just after the deadline, that p99 was 866 ms. That was on another machine,
with IFMA, where the baseline had 871 ms; the machine that showed the regression was not measured again.

**Relays.** At 140,000/s over ten gateways, a direct broadcast is 2.7 MB/s × 57 peers = 150 MB/s from each. A batch of 192
or more goes to one nearby validator, which verifies and broadcasts it, so each validator uploads about what it
downloads. That figure is arithmetic: no capacity run was made without relays.

**Writing a large block during its execution** overlaps 28 to 92 ms of fsync with 100 ms of execution. It was not measured
by itself.

**Thin LTO** was dropped unmeasured: it doubled the time of an incremental build.

## A stall fed itself

After a partition of 12 s, finality took up to 9.2 s to resume. Three loops caused that:

1. Every proposal held the whole backlog, which returning validators had never received. A slow block caused a rival,
   which held the backlog again. A block is now at most twice its parent, from 4,096, until six blocks after a stall. On
   the same seed the longest resumption fell to 2.6 s.
2. During a stall every gateway looks late, so payers moved all unsettled transfers to the next gateway every 4.5 s. After
   a 14 s stall a validator had received 2.6 copies of each. A payer now moves only if another gateway is ahead.
3. Gateways repeated every waiting batch as if it were lost. Repetition is now limited to 2,000 transfers/s.

A third of the CPU time in that recovery went to the kernel zeroing pages that mimalloc had just returned, so its purge
delay went from 1 s to 20 s. Changes 2 and 3 and this one were measured only together; see `promise-check.md`.

`overload.md` has the later changes to repetition, eviction and the choice of batches.

## Unfunded senders

A transfer whose sender cannot pay the fee is skipped, so it takes block space for free. Checking every submission against
the finalized state would refuse someone who spends a payment two seconds after receiving it. The check therefore applies
only while the backlog exceeds a block, and its refusal is the retryable `overloaded`.
