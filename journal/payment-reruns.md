# Rerunning a payment file without paying twice

[Idempotency keys](payment-keys.md) have replaced this design. It explains what the migrations must continue.

## Problem

A payer's process can die at any point of a 50,000-row file, and the user then runs it again, often after opening the file
in a spreadsheet. Transactions have no nonce, so the chain does not stop a second signature for the same row.

## Options

These were compared by the cases that each gets wrong. Only the last was built.

| option | what it gets wrong |
|---|---|
| Derive the salt from the row, and keep no state | `valid_until_ms` is part of the ID, so a rerun more than five minutes later has new IDs and pays again. |
| Journal keyed by the file's hash | Saving the file with other line ends changes the hash, and pays every row again. |
| Journal keyed by line number | Sorting the file or inserting a row pays the wrong people. |
| Journal beside the file, keyed by row content | "Save as" loses the journal. Correcting a paid amount looks like a new row. |
| **Journal beside the key, keyed by batch and row content** | Paying identical rows next month needs `--batch NAME`. That failure is a refusal with instructions, not a payment. |

## Choice

A row is its transfer (recipient, lane, asset, amount, reference) and a count among equal rows. Two rules cover edits:

- If a paid row is gone and some row is new, the run is refused. Matching edits by recipient was rejected, because a
  corrected address changes the recipient, and a spreadsheet that rewrites `000123` or a date changes the reference.
- A batch whose name comes from a path is refused if one of its rows is paid in another batch.

The first draft named a batch by the file's name. Then `january/payroll.csv` and `february/payroll.csv` would be one batch,
and February would be reported as paid with exit code 0. With the absolute path it is refused instead.

Matching by (transfer, position among equal rows) was the other wrong guess: if the first of two equal rows fails, the
second pays, and the user deletes one as a duplicate, the remaining row would be paid again. The plan counts live attempts
per transfer instead.

## Proving fates

Looking up each ID proves nothing about an absent transfer, and costs one request and one pairing per row. The payer
instead subscribes to its own outgoing receipts from the sequence number that it proved before signing. Receipts of one
block share a pairing. An account proof shows that the list is complete, which proves "never executed" for every pending
transfer that expired before that block. It is the same code as a terminal's lane subscription.

Signed transactions are committed before they are sent. Fates are committed once per second, because a lost fate is
proven again.

## Reading the file

On 134 generated variants of two sample files, the first reader misread no amount. It differed from the clean file in
three ways. A reference with decomposed accents gave other bytes: references are now normalized to NFC wherever text
becomes a reference. A lane written as `1.0` was refused, and is now accepted. Scientific notation was refused as malformed: it
is still refused, now with its own message, because a spreadsheet rounds what it displays that way.
