# Holds and admitted holders

## Problem

An integration trial of 0.3.0 could not build a fuel pump or a cash pick-up. A signed offline transfer reserves nothing: the driver spent the money, and the
capture failed. A 2-of-3 account per pick-up took 4.4 s and 0.22 USD to set up, and its pre-signed refund executed at once. Anyone could hold any asset, a freeze took one command per account,
and a frozen sender learned `never_executed` after 63 s, without a cause.

Released clients decode account records and receipts strictly, so neither can gain a field or a variant.

## Where the held amount lives

| option | result |
|---|---|
| Move it out of the balance, or into a pseudo-asset of the account record | Released statements would not reconcile, because no successful receipt explains the change. Not built. |
| Append-only lists, like the key table | A hold ends early and has content, and a balance needs a proof of its held part. Not built. |
| **One sparse Merkle tree with removal, under `summary_hash`** | Holds, their sums by holder, restrictions and admissions share one snapshot section and one kind of proof. The tree is persistent, so a revert drops a pointer. |

A holder's record has its account's path. So the parallel load that already finds signer sets also finds holders, and a transfer of any other account makes no look-up.
`summary_hash` gained one hashing step, because a proof would otherwise carry the whole summary with its replay buckets.

The first removal code hashed two empty halves of a branch instead of giving zero. No ledger test found it, because a tree of at most 32 records is one bucket and
all nodes agree on a wrong root. The comparison with the tree's definition found it.

## How a terminal learns of a hold

| option | result |
|---|---|
| The lane's incoming stream | A released terminal would count a receipt that is no payment, and report a gap for ever. |
| A second lane counter in the account record | A released statement requests every lane that the record lists. Anyone could break it by placing a hold. |
| A third kind of stream, counted in the new tree | It would allow pushes and webhooks for every step, but changes the subscription protocol, the receipt index, the archive and the edges. Not built. |
| **An ID that follows from the request** | The terminal asks for one receipt ID ten times a second, and needs no database. |

A keyed leg's receipt must keep its keyed ID, and has no room for the expiry and the lock beside the reference. So a hold has a second receipt for its terms. Its end has one too, with one ID
for all three ends. That makes "ends once" a matter of unique IDs, and lets a repeated capture find its result without a key or a journal. The ID is the hold's with a suffix, and not a hash of it,
so that a terminal recognizes a capture. A capture takes its incoming sequence number when its receipt is written: taken during execution, it would precede that of a later leg with an earlier receipt.

A repeated capture was first compared only with the end receipt. It then reported success for a wrong secret, and for the whole amount after a partial capture. It now reads the terms too.

## Costs

`ledger_benchmark --accounts 1000000 --uniform --keyed-legs N --hold-lifetime-s S`, on three cores of a busy machine, one run each. Times are medians of a whole block.

| legs per block | transfers | holds | open holds at the end | peak memory, transfers and holds | snapshot load |
|--:|--:|--:|--:|--:|--:|
| 2,000, one per transaction | 7 ms | 67 ms | 1.0 million | 222 and 949 MB | 0.5 and 6.1 s |
| the same, while as many expire | | 118 ms | 1.0 million | 1,020 MB | 3.9 s |
| 30,000, in transactions of 1,000 | 36 ms | 423 ms | 1.2 million | 308 and 1,120 MB | 0.5 and 4.5 s |

So a hold takes 14 to 34 µs, an expiry about 25 µs, and an open hold about 700 bytes. The guess before measuring was 10 µs and 450 bytes. Three limits follow:

- At a weight of 1, a default block of 150,000 holds would take 2 to 5 s. At a weight of 16 it has 9,375, which is 12,500 legs a second. Admissions and freezes update a tree too, and weigh 4.
  That slowed a file of 100,000 admissions from 9 to 21 s, and one of freezes from 14 to 21 s, because its parts are sequential.
- A block ends at most 1,024 expired holds. The first limit, 2,048, cost 50 ms. The assets share it, so that an issuer without a fee delays only its own holders.
- An asset has one hold per 32 entries of its key quota: 9.4 million in all, or about 6.6 GB. The design had counted a hold as 8 keys. It is a separate limit, so holds cannot crowd out keys. With three assets and a fee of 0.01 USD,
  about 16,000 USD fills the half that long holds can use, for 92 days. Holds of up to two days still work then.

Executing 100,000 plain transfers took 48, 57 and 58 ms of CPU before this change, and 53, 55 and 58 ms after it, in alternating runs. Transfers of a restricted asset make two more tree look-ups,
which were not measured. Neither was the memory of admissions, which have no quota. The tree is updated on one thread, and rehashes all leaves of a changed bucket; both can be improved if holds become a large share of the load.

On a local cluster with 750 ms slots, `hold create` took 0.9 and 1.5 s, and `transfer` 1.5 s. The requesting terminal had its proof 11 ms after the customer (one run).

## Refusing a sender at once

A skipped transaction has no receipt, and after a gateway's refusal a signed transaction can still execute until it expires. So the payer asks for the account's controls before it signs, in parallel with the fees.
That answer is a claim, and can only refuse. The first gateway that reports no obstacle ends the check, so one false gateway cannot stop a payer. A frozen sender now has its cause in 0.8 s.

## Checks

The independent checker reproduced all 137,388 receipts and every state root of 100 random chains. The property test passed 500 seeds. The simulator detects each of three removed rules:
spending held funds, an end by another account, and a second capture.
