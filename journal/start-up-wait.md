# When the 3 s wait at start begins

This changes a fixed rule of the design, so it gives the counterexample and the argument.

## The rule and its counterexample

The design: a starting validator asks a quorum for its own latest signatures, *then* waits for one new final block or 3 s.
P4: finality resumes within 3 s of a quorum being connected.

Let everyone restart during a partition in which no side has a quorum. After the heal the first query completes, no final
block can come because everyone waits, and so nothing is signed for 3 s. Two more blocks are needed after that. The two rules
cannot both hold. On real processes (`bench --seed 5928`), finality resumed 4.1 and 4.4 s after the heal.

## What the wait is for

Safety does not depend on it: a rollback that no reachable peer shows counts as one Byzantine fault. The wait lowers the chance
of that in three ways.

1. *The previous process's last messages arrive.* They were sent before this process started, so this needs time since the
   **start**, whenever the quorum answers.
2. *Peers beyond the first quorum connect and answer.* This needs time since the quorum connected. The design defines a
   reachable peer as one that is heard within 750 ms, so after 750 ms every reachable peer has had the request.
3. *A second process with the key signs something new.* That check never ends, and an active process is also seen in
   its first status message.

## Options

| wait ends, without a final block | first final block after the heal | loses |
|---|---|---|
| 3 s after the quorum's answer (the design) | more than 3 s, always | nothing |
| 3 s after the start | as after any partition | point 2 |
| the later of 3 s after the start and 750 ms after the answer, then the second query | 2.5 to 3.8 s on real processes, above 3 s in 5 of 7 | see below |
| the same, but the 750 ms overlap the second query, and end once every seat has answered | 2.2 to 2.9 s in those 7, and 3.04 s with seed 5928 | the same |
| the same, but the 750 ms count from the quorum's connection, and a new peer is queried at once (chosen) | see [the promise check](promise-check.md) | the same |
| as soon as every seat has answered, even within the 3 s | not built | point 1 |

The third option passed a unit test with 40 ms links, and failed on real processes: two wide-area round trips and the 750 ms
came after a reconnection of about 1 s. A query that is answered after the 3 s makes the first one redundant. In the run of
3.04 s, a few of the 45 seats reconnected late, so nobody had all the answers and everyone waited the 750 ms. Shortening
that time would have passed too, but it is the design's definition of a reachable peer, so it stayed.

**That option alone did not close the case.** Seed 5928 fell to 2.64 s, but the seven targeted cases took 2.4 to 3.3 s on a busier
machine, and two exceeded 3 s. In the run of 3.04 s, reconnecting took 1.0 s, the wait 0.8 s, learning of an active quorum 0.5 s, and a
proposal with two ack rounds 0.7 s. Two further changes closed it, and neither shortens the wait:

| change | the seven cases of seed 7794 |
|---|---|
| none (bee3099) | 2.36 to 3.34 s |
| [X25519 instead of P-384](reconnection.md), and [pacing the backlog](backlog-recovery.md) (4c6fcad) | 1.14 to 1.90 s |
| a validator also announces, acks and locks during its last query (ff80e1a) | 1.26 to 1.45 s |

Each row is one run. My guess was that the protocol's rounds were the cost. Most of it was CPU time for key exchanges.

The early acks have one price. The status that allows them is also how a process recognizes a second one with its key. If both
connect in the round trip before the new one's query is answered, the old one stops too. That costs a seat until a restart, never a
conflicting signature.

The choice is weaker than the design in one case: the signer file was rolled back, the only witnesses are outside the first
quorum, and they become reachable between 750 ms, less one round trip, and about 3 s after it. An answer that
arrives after the wait is discarded. A witness that came after 3 s was missed before too.

The start is the moment at which consensus begins, after the ledger has loaded.

A restart of everyone *without* a partition still takes the 3 s plus two blocks, counted from the start of the processes. A
validator is not "up" for P4 during that wait.
