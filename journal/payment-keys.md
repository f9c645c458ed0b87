# The payer on idempotency keys

## Problem

The ledger of version 3 forgets a salt after 15 minutes, and a receipt does not name its batch. So the payer of 0.3.0
[guessed](payment-reconciliation.md) what was paid, from salt searches, linked journals and majorities of similar rows. 17 known issues concerned it, and
most fixes added another. Tried as an integrator would use it, two machines paid one `--batch` with two amounts, retries after a restore paid 1,000 of 1,000
twice, and one named payment took 26 s after 100,000 equal receipts of another machine, and 1.4 GB after 920,000.

## Options

A Python model with kills, lost journals and lying gateways came first. It found a violation for each of 39 removed rules, and none for the choice.

| option | result |
|---|---|
| A provable record per batch, with compare-and-set | Safe, with parallel parts and a proof of absence. But a record took 106 bytes and 5.2 to 8.4 µs, so 7.1 GB carry only 55 named payments/s for 14 days. |
| Revisions that announce a file's hash, with parallel parts | Safe online in 521,655 states. The ledger does not tie a part to its revision, so two offline builds paid a mixture. |
| A default deadline without a copy of the history | A rerun pays again once gateways prune or hide the receipts. |
| Keys for 92 days, with rent | They outlast the receipts, and the history makes them unnecessary. |
| Ledger entries for refunds and deposits | Batches named after the payment or the reference cover both. |
| **Sequential parts with the keys (name, 0), (name, 1), ...** | No violation in 138,290 states of two or three concurrent file versions. |

A part is computed from the receipts of those before it, so an outdated run finds its key used. A transaction expires at most 7 days after the block up to which
the history is proven, and its key lasts 7 days longer. So each earlier part is in the journal, or its key is live.

## What building it changed

| question | decision, and why |
|---|---|
| Does a payment without a name need the new encoding? | No. It keeps the old one with a salt that is not single-use, so one path works on every version, and can schedule version 4. |
| How long does a request's key last? | Until the request's expiry was the plan. Then a renewed request that is signed just before the first executes pays again. It lasts 10 minutes beyond the transaction instead, which is also a short entry of the table. |
| Can a new account skip the transaction that stops old payers? | Only if no old payer has its first payment in flight, which nothing proves. Every account pays that one fee. Its key depends on the time, because an export keeps keys but not receipts. |
| When is an old journal migrated? | Not when it is opened: batches need 0.3.0 until version 4, and that release cannot open format 4. The new tables are added beside the old ones first. |
| A staking receipt omits its action. | The default deadline, which the receipt's ID contains, is moved by up to 18 hours so that its lower 16 bits are a checksum of the action. |
| May a part be absent before a stored one? | Only within an accepted gap. A journal that followed the stream for another payment can hold part 1 without part 0, and then paid part 0's rows again. |
| Do rows of other names still matter? | Yes, and that guess can only refuse. Each receipt has up to four index entries of 12 bytes, so a comparison reads no history. |

## Measurements

Release builds, a local cluster of 4 validators and a gateway with 750 ms slots, and the payer, all on 5 cores of a machine with a load of 50 to 100.

| a file of 100,000 rows | seconds | 0.3.0, alternately |
|---|--:|--:|
| 7 parts, each proven by a direct child | 19.2, 14.8 | 9.8, 11.1 |
| all but the last proven by a commit certificate, and no new audit between parts | 9.3, 8.7, 8.6 | 12.7, 9.0, 10.6 |

Those two changes were not measured apart. The last part's proof finalizes the earlier blocks, so the result has the finality that the user chose.
Deciding the whole file after each part was quadratic: 500,000 rows took 62 and 71 s, with 45 and 53 s of CPU time. Deciding only the rows of a part that executed as planned took 34 s, with 19 s of CPU time. At a load of 450 it took 201 s.

| one payment, 5 runs each | no history | after 1,000,000 receipts |
|---|--:|--:|
| without a name | 0.97 to 1.51 s | 0.95 to 1.52 s |
| `--batch`, current journal | 1.12 to 1.70 s | 0.97 to 1.56 s |
| `--deadline`, new journal | 0.96 to 1.49 s | 0.95 to 1.54 s |

The spread is the position within a slot. Each run took at most 0.06 s of CPU time and 40 MB. That journal had 256 MB, and a new one without `--deadline` needed 21 s and 100 MB once.

## What failed

- The seeded test of the real payer and ledger found that the first key was recognized only if two of its receipts arrived in one page. A token then took its own batch for an old one.
- A model tester found that the design's open question, mixed deadlines, was real. A short `--deadline` expired before a pending transaction of the same journal, which
  is now a conflict, and before a joined file, whose other keys `submit` now asks for. Across machines it remains a limit.
- The same tester found that a joined file was reported as final when its first account had paid alone. The receipt of the other party's fee now proves the exchange.
- We deleted the links between the journals of two kinds of signer. A model tester then paid a row twice on one machine, by retrying it with `--unsigned` under another
  name. No key connects two names, so the links are back, but only as a way to find journals for that comparison.
- We expected far less code. The comparison rules shrank to one table, but the migration keeps the salt search, and deadlines, cancellations and exchanges are new.
