# How an invoice ends

## Problem

A till could only say "paid". An abandoned invoice released goods for ever, and a cashier could not tell "not paid" from "I do not know".

## One stored status

The status could be computed on each read from the expiry, the latest audit and the gaps. But then it can go back: a gap that is recorded later turns `expired` into
`unknown`, and a payment that fills an old gap turns it into `paid`. So the status is a column that leaves `open` once, in the transaction of a payment, a cancellation or an audit.
Races need no further rule.

`expired` needs no new proof. An audit already shows that the lane is complete before its block. An invoice remembers the lane's position at its opening, so that only a gap
after that position keeps it from expiring. Otherwise one lost payment of last month would stop every later expiry.

## A wrong clock

The first design used only audits that count as current. A till whose clock is 10 s ahead finds every audit stale, so no invoice ever expired. A stale audit proves exactly as
much, up to its own block, and is now used too.

The expiry itself must be chosen in block time. A clock that is behind is proven by any newer block. A clock that is ahead looks like a halted chain or a lagging gateway, so it is believed only when
two stale audits show progress. A gateway that lags on purpose can thereby make invoices expire early, which loses a sale and no money.

## `unknown` within 10 s

| option | verdict |
|---|---|
| The terminal stores "connected", and readers test its lock | A paused or hung process still holds the lock. |
| The terminal renews a lease every second | Several fsyncs a second on flash memory. |
| **An invoice is `open` only while the last audit is younger than 9.5 s** | It covers every cause. Audits come every 6 s instead of 10 while an invoice is open. |

An idle terminal audits once in 45 minutes, so a new invoice is `unknown` for the moment that the terminal needs to connect. `--status` waits up to 3 s after the opening for that.

## Refunds

A third subscription, to the account's outgoing receipts, would cost every till a connection. An audit already carries their count. So a till fetches them only when that count has risen
while it has a parked payment without a refund, and otherwise moves its position along for free.

## Pruning

Pruned sequence numbers become ranges in the table that accounts for gaps, so the check of the counter against the rows still holds. Invoices are kept, at about 60 bytes each: `terminal --invoices`
would otherwise reopen a paid one, and a second payment would release its goods again.

## Measurements

Four validators and two gateways on one loaded machine, with the default slots. `invoice --wait` reported `expired` 1.05 to 1.59 s after the expiry in six runs, and the npm
package after 1.59 s in one. With both gateways paused, the status was `unknown` after 7.1, 8.0 and 9.4 s. The model-based test of the till fails within three seeds without each of its four guards.
