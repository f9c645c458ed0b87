# The npm till saves records

## Problem

A review timed one change of a till at 29 ms after 10,000 sales, and 372 ms after 100,000. Each change cloned the whole state, searched its arrays,
built a map of all payments, and passed everything to `saveState`, whose caller had to encode and write it.

## Options

`packages/verifier/test/measure-sales.js` measures the CPU time of a whole sale: the invoice and its payment, which are two changes, with the JSON
encoding of what is saved. The gateway is scripted, so there is no proof verification, and no disk. The ranges are of three alternating runs on two
cores of a busy machine. The first column starts at 100 sales, and runs 1,000 (`saveState`) or 2,000 (`saveRecords`) more.

| ms per sale after | 100 | 10,000 | 100,000 | bytes saved at 100,000 |
|---|--:|--:|--:|--:|
| a clone per change | 5.2-5.7 | 111-161 | 1,919-2,050 | 84,806,340 |
| indexed tables, `saveState` | 1.6-2.0 | 20-26 | 328-362 | 84,806,340 |
| indexed tables, `saveRecords` | 0.19-0.21 | 0.16-0.21 | 0.16-0.21 | 1,007 |
| the same with the [shared rules](terminal-core.md), measured later | 0.27-0.38 | 0.28-0.33 | 0.29-0.33 | 1,007 |

The indexes alone gain a factor of 5.6. No implementation makes `saveState` constant, because its contract is the whole state. Pruning does not
either: invoices stay, so that no reference is released twice. So there is a second interface, and `saveState` remains for small tills.

Keyed records were chosen over a log of changes, which was not built: a log needs compaction, and SQLite and IndexedDB already store keys in transactions.

## Design

- Rows are immutable. A transaction writes to the tables, rolls back before its first `await`, and applies its rows again once they are saved. So a
  reader never sees an unsaved `paid`, and the rules read their own writes through the same indexes.
- Unmatched refunds are a table too. Beside a permanent gap, every refund of the account's other lanes stays there.
- The record `progress` counts each table's rows. A lost invoice would let its reference be released again, so a wrong count stops the till.
- A store has no order, so `listPayments` sorts by sequence number. It used to list a payment that filled a gap last.

Memory and the start still grow with the history, and lists, totals and pruning read all payments.
