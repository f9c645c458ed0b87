# Submitting over a slow link

## Problem

The submitter of 904d789 started up to 13 requests of 1,024 transactions at once, each with a timeout of 1.5 s. On a link of 5 Mbit/s they share the
bandwidth, all time out, and all start again: a payroll of 20,000 rows uploaded 38 MB and paid nothing. Two more limits were in the way of a larger one: the
run's timeout counted from its start, and transactions expire after 60 s.

## Options

| option | result |
|---|---|
| A longer timeout | It moves the limit, and delays failover from a dead gateway. Not built. |
| Count the bytes that the HTTP client has written | They sit in the kernel's and the proxy's buffers, so writes show no progress. Not built. |
| Sign in windows, as the link drains | An interrupted file would have unsigned rows, which the journal cannot tell from edits. Not built. |
| **A window on the transactions in flight, and signing again what expired in the queue** | Below. |

The window starts at 256 transactions, grows by each request that is answered without queueing delay, and shrinks to a quarter after a timeout. A request's timeout
counts from the last answer that was queued, so a busy link is not silence. An answer on an idle link does not extend it: otherwise one stalled connection would wait for as
long as the others work.

The first version reset a doubled timeout only after a fast answer, and doubled it only at the smallest window. At 64 kbit/s with a round trip of 2.5 s it
took 3,357 s for what the link sends in 425 s. With a timeout of at least twice the shortest response time, all four links of the unit test finish within twice their
transmission time.

