# Acting once when a consumer's database is lost, copied or damaged

## Problem

A consumer's counter and its payouts commit in one transaction, so crashes were safe. Everything that happens to the file was not. A bridge with a
mistyped `--state` paid every old payment again, `--first-sequence 100` on an empty lane reported `current` and skipped 99 payments, and one pruned
receipt stopped a lane for good. After a failed fsync, a restarted bridge read write-ahead log pages that only the page cache held, and lost 200 of 300 records.

The payer can ask the chain what it has paid ([payment-reconciliation.md](payment-reconciliation.md)). A consumer cannot: it has no key, and its
effects are on another ledger. So it can only notice that it does not know, and ask.

## Options

| option | why not, or what it costs |
|---|---|
| Require `--first-sequence` for every new database | The flag ends up in restart scripts, where it repeats everything after a loss. |
| Start a new database at the lane's current counter | It skips silently. |
| Record the consumer's position on the chain | It needs a key on every terminal, and a fee per payment. |
| **A new or copied file processes only payments that are later than itself** | An ordinary first start needs no flag. It needs the file's age. |

A copy is recognized by its creation time, which a rename keeps. An overwrite in place keeps it too, so a marker beside the database holds the
progress. A rollback of the whole disk defeats both, and the docs say so.

The databases use a rollback journal. A commit then costs several fsyncs instead of one, but the file alone is always complete, and a commit whose
fsync failed is undone by the next process. Group commit hides the cost on a busy lane.

## What the first version got wrong

The model-based test (`consumer/model`) runs the real verifier, recorder and files against a set of settled payments, with an operator who answers
every error truthfully. Writing it exposed four faults in code that had passed its directed tests:

1. **The file's age came from the local clock at its creation.** A terminal that boots in 1970 and sets its clock later made every old payment
   look new. The age is now counted back, on the monotonic clock, from a moment when the local clock and a verified header agree.
2. **Confirming a copy kept its gaps open**, although the original could have filled them. The first number of the first gap now keeps them, and any
   later number gives them up. Seed 3 found it.
3. **The marker was not synced**, so after a power loss it could name too low a position. It costs one more fsync per commit that has payments.
4. **The error for an outdated file could name a number that was then refused.** The model's operator looped until its stack overflowed.

5,000 seeds of 60 steps pass. Each of the eight guards, disabled alone, fails within the first 34 seeds.
