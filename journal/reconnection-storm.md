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
