# Released terminals in a stall

**Problem.** A terminal of version 0.1 audits as soon as it connects, and drops the gateway if the proven block is more than 8 s
old. It also moves on when a handshake gets `not_caught_up`. In a stall, and so in the upgrade, every gateway gives those answers.
With five gateways, a terminal then tries all five in about 0.1 s, backs off for 0.5 to 1 s, and repeats: six connections a
second, 360,000 from a fleet of 60,000. They cannot be patched.

| option | verdict |
|---|---|
| make a connection cheaper | 72,000 a second per gateway would leave 55 µs each on four cores, less than the kernel needs for the TCP handshake and teardown |
| never answer a stale audit | the terminal gives up after 5 s anyway, and doubles its timeouts, which slows its next real failover |
| always hold a stale answer for 4 s | a terminal that reaches one isolated gateway of a healthy chain would lose 4 s |
| hold only while no quorum is reachable | an isolated gateway cannot tell its own fault from the chain's |
| **hold the answers above 200 a second for 4 s, or until the gateway is current** | chosen: only a storm pays the delay, and a held terminal is connected when the first block is final |

A held audit does not block its connection: payments and heartbeats flow. It is answered at the first heartbeat at which the
finalized block is fresh, which also spreads the answers over a second.

## Measurements

Subscriptions of version 0.1, with one gateway listed five times, four validators, and two of them paused for 30 s. One run each, on a
shared machine.

| gateway | terminals | reconnections per second in the stall | gateway's cores |
|---|--:|--:|--:|
| 0.1 | 2,000 | 4,839 | 0.94 |
| with held answers | 2,000 | 647 | 0.40 |
| with held answers | 12,000, which is one gateway's share of 60,000 | 1,540 | 0.73 |

The terminals' process was short of CPU for its pairings in all three runs. That lowers the first and the last rate, and these runs do not show how
soon all payments are verified after the stall.

## Removal

Terminals since 0.2.0 keep their connection in a stall, so the deferral served only those of 0.1.0. It is removed; e9de842 has the code.
`bench` with four validators, two gateways, 2,000 current terminals and 40 transfers/s, in three alternating runs of dev builds on three cores
of a busy machine:

| fault | deferral | disconnections | gateway's cores | p99, s |
|---|---|--:|--:|--:|
| a stall of 30 s | with | 0, 0, 0 | 0.065, 0.079, 0.073 | 31.2, 31.2, 30.8 |
| | without | 0, 0, 0 | 0.081, 0.079, 0.079 | 30.9, 31.0, 30.9 |
| a restart of all nodes | with | 13,424, 4,601, 3,777 | 0.084, 0.083, 0.089 | 6.0, 4.4, 4.5 |
| | without | 5,501, 4,957, 4,613 | 0.087, 0.078, 0.086 | 5.0, 4.9, 4.8 |

Terminals of all three releases verified a payment after a stall of 20 s without it. That of 0.1.0 had reconnected 24 times, and the others
never. So a large fleet of 0.1.0 must be upgraded before its gateways.
