# Accepted transfers under overload

At 280,000 transfers/s, 7,256 transfers were neither refused nor verified, and 4,218 at 140,000/s with small gateways.

## The unresolved transfers were overdrafts

The unchanged build left none unresolved with 8-core gateways and 30 s to drain. With the gateways confined to 3 cores and 10 s
to drain, it left 5,148. The report had 6,201 failure receipts, and 0.2% of the executed transfers is 11,450: the difference
is about the number of unresolved ones. A recipient never sees an overdraft, so only the payer's look-up resolves it, and the
payers still had 3.7 million look-ups to make. The data of the first two runs was not kept, so this is an inference for them.

The look-ups had collapsed. A gateway searched its index from the newest block back, so a late look-up cost more than a prompt
one. A third of the IDs were refused ones, which are absent and cost a search of every run. And the payers used one gateway at a
time, and dropped the whole round at one timeout.

A gateway now searches upwards from `from_height`. The payers keep one small request in flight at each gateway, and look up
refused transfers last. The same scenario then left none unresolved and none without an outcome. These changes were measured
only together, and with those below. The report now warns of missing outcomes, because they also disable the comparison of
fingerprints for their second.

## Starvation

On one machine, with 4 validators, blocks of 4,000 and 16,000/s for 25 s, the payers resubmitted 4,610 accepted transfers as
lost. The first guess was eviction: the pool counted unfinalized blocks against its limit, and could drop a batch at its origin
too. That guess was wrong. With each eviction logged, four runs had none, and one of them still resubmitted 1,245.

The batches were waiting. Blocks took from the origins in turn, without regard to age. A batch above its origin's share, or
behind a long queue at its relay, was overtaken for as long as blocks were full. Half of each block now goes to the oldest
batches. Pure arrival order was not tried: it would let one peer's flood delay everyone.

| p99 of the verified transfers, ms | turns only | half by age |
|---|--:|--:|
| one machine | 5,331 to 12,710 in seven runs | 3,770 to 4,579 in four |
| 45 validators at 280,000/s | 6,957 | 3,914 to 4,323 in four |

The price is the median on one machine, which rose from about 2,200 to between 2,340 and 2,840: the wait is now shared.

## Two losses that no run showed

Both were real in the code, and have unit tests. The origin held its batch only through the pool, so an eviction everywhere
lost it. And a batch stayed marked as executed after its block was discarded, so its origin never repeated it. The origin now
holds each batch until it is final or has expired, and a block's claim on a batch ends with the block.

Repetition at 2,000/s would take minutes for a lost backlog of this size. Large batches above that rate now go to a relay, which
ignores a batch that it holds. No run lost batches at this rate, so that path's gain is unmeasured.

## Recovery

The schedule is 140,000/s for 10 s, 280,000/s for 30 s, and 140,000/s for 25 s. The first run recovered in 1 s, and the second in
**11 s**, although its blocks had room again after 3 s. The fleet was on time, which leaves the bridge and the two terminal
processes. They receive 3% of the payments, and shared a gateway's machine that had lost a third of its CPU time. They paid
one fsync per 64 payments, and 25 page faults per payment for the temporary table of a `RETURNING` clause.

They now commit everything that has arrived together, and update the counter once. On one machine, with 16,000/s to two
terminals, the p99 fell from 3,218 and 3,946 to 1,744 and 1,707; the two changes were measured only together. Three further runs
of the schedule recovered in 2, 2 and 1 s.
