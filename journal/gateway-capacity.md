# A gateway under high load

**Problem.** Every gateway executes and stores all transfers, and also admits and pushes its share. At 500,000/s with five gateways,
that share is 100,000/s.

## Where the time goes

One gateway that admits and pushes 100,000/s to 400 terminals, with one validator, a release build, and `perf` for 6 s. It is one run
on a shared machine with a load average of 75. The SDK sent about 33 transfers per message.

| threads | µs per transfer | paid for |
|---|--:|---|
| verifiers | 12.4 | its own transfers, in small groups; a validator needs about 5 |
| driver (admission) | 5.4 | its own |
| HTTP: submissions, pushes, look-ups | 5.1 | its own |
| look-ups | 2.4 | its own |
| preparation of pushes | 1.2 | its subscribers' |
| receipt writer | 0.5; 1.25 with merges, after 15 million receipts | all |

The guess was that pushes and indexes were the limit, and needed sharding. Preparing and storing are 6% of the cost. The writer has room
at five times this rate, and preparation runs a slot ahead of its deadline. So neither was sharded. Admission dominates, and it divides among
gateways.

## Recent blocks in memory

A read used to wait until the writer had stored the finalized block, so a slow disk delayed every new subscription and look-up.
Now a final block stays in memory until it is stored, and the newest eight stay anyway. Its two indexes are built by their first
reader, never by a push. With a 1 s fsync on one of five gateways, on separate machines, the p99 was 1,971 ms against 1,955 without.

**Wrong guess: four blocks suffice.** A payer's look-up comes two slots after its transfer's block, but under load it is late, and
the profile showed it reading the log.

**Absent IDs.** In a run on separate machines at 280,000/s, half of the transfers were refused, and each gateway spent 1.2 cores on
look-ups. The payers looked each refused transfer up once, 8 s later, from its original height. That searched every index run
since then, at two or three page reads each. Now a gateway answers from memory when `from_height` is within its recent blocks, and
the payers move `from_height` up after each answer. The gain of this change alone was not measured. A filter per run would
also serve older heights, and was not built.

## Pushes

A block of 375,000 receipts makes each of five gateways send 58 MB at once. At 280,000/s on separate machines, finalization to arrival
took 64 ms at p50 and 150 at p99.

| option | verdict |
|---|---|
| yield after each message of 64 receipts | chosen. The p99 belongs to a block's oldest transfers, which are in each stream's first message. Not measured alone |
| send the receipts at execution, and only the certificate at finalization | not built: it could gain at most those 64 to 150 ms, needs a new message type, and a terminal would buffer unverified megabytes |
| a multiproof per message | not built: with Zipf recipients a receipt needs about 8 hashes instead of 19, so it would halve the bytes, but every verifier would change |

## Idle terminals

Handoffs alone cost a terminal about 27 MB a month. A new query parameter could defer them, but a gateway of version 0.1 refuses
unknown parameters. A long `heartbeat_ms` already says that a client is idle, so that selects the deferral. The limit of an hour keeps
a client that never audits inside its trusting period.
