# Paying once when the journal is lost, copied or old

[Idempotency keys](payment-keys.md) have replaced this design. It explains what the migrations must continue.

## Problem

In 904d789 a local file was the only defence against a second payment ([payment-reruns.md](payment-reruns.md)). Ordinary accidents
defeated it: a copy of the key in another directory, a journal copied without its write-ahead log, a reverted edit, a retry under
a second name, and a file that a spreadsheet saved under a new name. Refunds and staking actions had no defence at all.

The sender's outgoing receipts are a complete, provable record. The difficulty is to tell which of them belong to a batch: next
month's payroll has the same transfers, and a receipt has the transaction's ID but neither its salt nor its expiry.

## Options for recognizing a receipt

These were compared by what each gets wrong. Only the last was built.

| option | what it gets wrong |
|---|---|
| Match by recipient, amount and reference | Next month's payroll looks paid, or every month needs a confirmation, which users then always give. |
| Put the batch in the reference | It changes what the recipient sees, and terminals match references exactly. |
| Add the salt to the receipt | Released terminals verify receipts byte for byte. |
| Fetch the transaction from its block | It downloads a whole block per receipt, and blocks are pruned before receipts. |
| Search for an ID with a marker in its bits | The expiry is the only free field, and then it cannot be guessed. |
| **Derive the salt from the batch and row, round the expiry to a second, and try each ID** | A transaction of 904d789, with its random salt, is not recognized. |

A transaction executes at most 300 s before its expiry, so a row has 301 possible IDs in a block. Equal rows have an occurrence number
in their salts. Trying every occurrence for every receipt would be quadratic, so the search takes each occurrence once over the union of
the seconds, and stops two occurrences after the last known one, as a wallet's gap limit does. The salt's hash includes the secret key,
because a batch's name is often a guessable path.

The ledger's single-use salts keep 48 bits. Two of 500,000 rows collide with a probability of 0.04%; one then fails with `salt_used`, and a
rerun after 20 minutes pays it.

## The journal holds a copy of the receipts

The first sketch kept one cursor, "receipts are checked up to here". It cannot be shared by concurrent runs, cannot say which receipts an
unnamed payment skipped, and turns a torn copy into "never executed". The journal instead stores each receipt by sequence number, and
every conclusion is derived from those rows: an attempt never executed only if no row is missing since its signature. A payment without a
name fetches no history, so an account's first payment costs what it did.

An account proof does not count the receipts of its own block. A run that starts right after another one ended would miss exactly that
run's payments, so a named batch also asks for the receipts after the proven counter.

## Which similarities stop a run

| rule | why this threshold |
|---|---|
| A row is an edit of a removed paid row, unless it was signed with that row or later | "Any unpaid row" would refuse the documented case of deleting the paid rows and rerunning the failed ones. "Any new row", the old rule, paid a reverted edit. |
| A file is a copy if most recipients and amounts of the smaller batch match | One match would refuse every supplier file with one recurring amount. All matches would miss a copy with one corrected row. |
| Against receipts without a known batch, one match is enough | Their expired siblings left no trace, so "most" has no denominator. |
| A new name is refused while an equal payment of a stopped run is unreported | That is what a retry after `unknown` looks like. After a reported result, a new name means a new payment. |
| An unnamed run continues only the journal's latest run | Continuing any old interrupted run would report a deliberate payment, months later, as already made. |

A lock on the whole journal would have serialized single payments, which 904d789 ran concurrently because it did not record them. Each batch
has a lock file instead, which also tells a running batch from a stopped one.

## The model-based test

`payer/model` runs the payer's own logic and journal against a ledger in virtual time, through the trait that the gateways' client
implements too. A seed is three months of one operator's accidents: kills after any write, lost and delayed transactions, a gateway that
hides ten blocks, pruning, lost, copied and restored journals, edits, copies, retries, refunds and staking actions. The reference model only
counts successes per month and recipient. A fourth month's identical payroll must then be paid.

It found one real fault, at seed 69. A journal that had adopted one paid row of a file took that batch for a single payment, so the "most
rows" rule let a rewritten copy through. A batch that has run elsewhere now counts as being of unknown size.

It also showed a weak test: with that fault fixed, no seed failed without the rule on complete receipts, because the stop at a history gap
hides it from named batches. Pruning between the reruns of an unnamed action exposes it. Each of the 11 guards is now disabled in turn, and
each fails by seed 147.

