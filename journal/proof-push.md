# Pushing proofs to terminals

## Problem

Everything that a gateway does between a certificate's arrival and the last socket write adds to the submit-to-verified
latency. It also holds tens of thousands of mostly idle connections, and each proof costs a terminal a pairing.

## Decisions

| question | options | choice |
|---|---|---|
| When to build paths | at finalization; at execution | At execution. Preparing takes 1.3 µs of CPU per subscribed receipt: 47 ms for a block of 37,500. |
| Backlog proofs | a certificate per block; ancestry to one header | Ancestry, so a backlog costs one pairing. The gateway must then model the client's state, and the client may not advance it by other means. |
| Slow subscribers | grow the queue; disconnect; replay | A queue of 8 blocks, then replay from the store, which is the code that serves the backlog anyway. |
| Liveness | signed heartbeats; unsigned ones | Unsigned, every second. Signed ones would cost 60,000 pairings per interval, so a client asks for one (the audit) when it needs it. |
| Handoffs | all at once; spread | Each subscriber draws a block of the switch delay. |

## Measurements

`cargo bench -p tilbury-gateway --bench push -- 18000`, two runs, 4 worker threads, over loopback, on a shared 32-core machine
with a load average of about 120. Loopback charges the receiver's TCP work to the sender.

| item | result |
|---|--:|
| memory per subscriber, without kernel buffers | 5.8 KB |
| CPU per connection setup | 0.2 ms |
| CPU per heartbeat | 17 to 20 µs |
| finalization to the last of 2,250 writes received: best block; median | 20 and 24 ms; 44 and 56 ms |

The kernel takes 65% of the serving threads' samples, and most of the rest is cache misses in the timer wheel and the task.
A hand-written connection loop could gain at most a third, so it was not built. Heartbeats to 60,000 terminals cost about
one core; a client trades that against detection time with `heartbeat_ms`.

## Wrong guesses

- **Reads behind a semaphore.** Disk reads first used `spawn_blocking` with 4 permits. With 15,000 terminals and a load
  average of 160, 8,409 subscriptions were refused as overloaded and 20,140 of 72,630 transfers stayed unverified, while the
  gateway used half a core. Each permit passed through three thread wake-ups. With dedicated threads on a queue, and no index
  search for a subscriber that missed nothing, 12,000 terminals joined 6,000 at a load average of 185 with no such refusal
  and no unverified transfer; the slowest was current after 3.96 s. These are single runs of different scenarios.
- **One push thread.** A block is executed about 100 ms before its parent becomes final. At 50,000 transfers per second,
  preparing it took 104 ms of wall time, so the parent's certificate could queue behind it: final to received was 96 ms at p50,
  while the push itself took a mean of 16. Preparation now has its own thread. Its gain is not measured.
- **Push order.** Streams were pushed in order of subscription. The highest latencies belong to a block's oldest transfers,
  so those now go first. The gain is at most the fan-out time above, and is not measured.
- **A commit certificate can overtake the finalization of its parent**, which waits for an fsync. It is now kept until then,
  and not dropped.
