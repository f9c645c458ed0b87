# One lease in place of sessions and grants

## Problem

Two processes with one vote key must not both sign. In e9de842, a process needed a quorum that *vouched* for it in one of two ways. A session counted until the
network layer closed it, 3 s after the last received byte. A relayed grant counted for 3 s from its request.

- Safety needed the signer's `SESSION_TIMEOUT_US` to equal the network crate's silence timeout, and nothing linked them.
- It also assumed that a session's last message takes at most 200 ms.
- A seat excluded a successor for 3.2 s from when it *saw* a session end. A seat that was paused while its peer restarted
  [prolonged the stall](bugs/restart-during-a-pause-of-peers-prolongs-a-stall.md) to 4 s after the pause.
- A restarted seat vouched at once for any process that already signed, although it could just have confirmed another one.

## Options

| option | result |
|---|---|
| Share the constant | It keeps the other three faults. |
| Renew a session by each status, counted from its receipt | No new message, and any constant delay is tolerated. But safety still needs a delay bound, and a lease that lapses at only one end is renewed for ever. Not built. |
| Count from sending the request; the seat counts from its answer, and answers only requests that echo a recent status | A pause just below the threshold still prolongs the lease, and each healed partition first waits for a status. Not built. |
| **Count from sending; the seat bounds that time by the holder's earlier requests** | chosen |

Each request has the holder's monotonic time. An earlier request's arrival, plus the holder's elapsed time and 1%, is an upper bound of the send time on the seat's clock. The seat
keeps 16 samples, more than can queue up before a session times out. One chained bound would be smaller, but a holder whose clock once stopped would corrupt it for ever.

Requests are messages of their own, because a status is one broadcast and 0.3.0 decodes no further field in it.

## The model

`tests/model_check/lease.rs` runs the product's `LeaseTable` and `HeldLease`, for the one honest seat that two quorums share. Both processes have clocks that are 1% slow, a
request arrives up to 4.5 s late, and the seat restarts up to twice. Time advances in steps of 1.5 s.

| configuration | states | both processes count the lease |
|---|--:|---|
| 4 direct or relayed leases in 9 s | 599,227 | never |
| 3 leases of 3, 4 or 6 s | 748,371 | never |
| 4 leases, and one process runs 0.3.0 | 381,176 | never |

It finds a counterexample of at most 5 steps if the holder counts from the response, a restarted seat grants at once, the clocks drift by 2%, a lease is extended before the signer file says so,
or a process of 0.3.0 gets an ordinary lease. A *seat* of 0.3.0 is not modelled. It excludes others for at least 3 s after each answer, and `scripts/check-upgrade` runs both binaries with one key.

## What failed: a fixed duration

A lease that counts from its request cannot be held if a round trip outlasts it. Sessions tolerated any constant delay, and the simulator requires progress while every
message takes 2.5 s. So a seat extends leases if its quorum needs slow peers. That delays a restart by as much, so it must stay rare and short. The first version let the holder ask
for 12 s. Any peer with a new vote key could then have made every seat's next restart take 12 s. Now the seat decides from its own round trips, which is also one delay sooner.

A crash soon after a delay then exceeded the simulator's 6 s for a start. The targeted seeds are the 734 of 2000000..2100000 that have a crash, a long delay and under 12 seats.

| the seat extends | failures |
|---|---|
| to 12 s, after 750 ms of slow responses | seeds 187 and 8549, of about 3,000 |
| to 12 s, once no quorum has been timely for 6 s | 2070260, of the targeted seeds |
| **then, and only to 750 ms above the round trip** | none of the targeted seeds |

The final height after 45 s of overload from height 5, in 10 seeds:

| design | messages 2.5 s, execution 1.5 s, fsync 0.5 s | fsync 2 s |
|---|---|---|
| sessions | 7 | 5 or 6 |
| the holder asks after 3 s of slow responses | 4 to 6 | 4 to 6 |
| after 750 ms; no round timer fires while the watermark is written | 5 or 6 | 7 to 9 |
| the seat decides | 5 or 6 | 7 to 9 |
| **the round's timeout also counts from the end of a suspension** | 6 | 7 to 9 |

A sudden delay of 2.5 s therefore still suspends all signers for 7 s, which sessions did not. The slow disks had nothing to do with leases: their test had passed with 6 of
10 seeds, because rounds timed out before their watermark was stored, and each seat then acked two blocks.

## Costs

- Two small messages per pair of validators and direction every 750 ms. The simulator's `healthy` run has 22% more inputs, and a p99 of 1,909 ms against 1,907 ms.
- A partition of over 2 s suspends a signer even if its sessions survive, so the chain resumes up to one round trip and 200 ms later.
- A process whose quorum needs a restarted seat is suspended for that seat's first 3 s. That seat signs nothing in that time either.
- A seat that loses its signer file during an extended lease waits only 3 s. It counts as faulty, as it does for its own signatures.
- The code did not shrink. Ended sessions, the takeover timer and the signer's pause rule are gone, but extensions and the translation for 0.3.0 are new.

## Not done: being caught up by the heights in leases

That would replace the rule that ignores claims for 750 ms after a pause. But gateways need that rule too, and hold no leases. Each would have to poll every seat, to delete about 40 lines.
