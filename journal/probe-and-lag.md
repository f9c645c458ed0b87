# Alerting on submit to verified, and on the lag of a lane

## The problem

A review used release 0.5.0 as an operator, with Prometheus and the shipped alerts. It made one gateway's packets to its peers 1.2 s late for 5 minutes. That gateway's clients had a p99 of
6.0 to 6.6 s, instead of 1.7 to 2.3 s. `/ready` and `/health` returned 200, and **the only alert was `TilburyClockOffset`**. The dashboard showed a p99 of 18 s, because its histogram had no
bucket between 5 and 30 s. Terminals, bridges and relayers had no metrics.

## The probe

| option | |
|---|---|
| Alert on the gateway's `tilbury_submission_seconds` | It is free, and did show the fault. But it has no sample of a payment that is refused or never final, none without traffic, and nothing of TLS, a proxy, the push or the verification |
| One payer with all gateways, and a label for the one that it used | The SDK's failover hides the fault: the review's client with a second gateway had a p99 of 1.7 s |
| A `Submitter` and a `Subscription` per gateway | A second payer to maintain, which would not repeat a submission as real ones do |
| **A `Payer` per gateway, each with a pool of one** | Chosen. They share one account. It takes 1.1% of a core, 40 MB and 11 KB/s for three gateways, over 120 s |

- **Failures count as infinite** in the histogram, and by cause in a counter. With a label `result` on the histogram, the obvious query would rank a gateway that refuses at once as the fastest.
  The price is a `_sum` of infinity.
- **A round pays through all gateways at once, and waits for no earlier round.** So all gateways sample the same moments, and a slow one gets as many samples as the others.
- **Rounds have a random distance.** The latency falls by 750 ms across a slot, and a fixed interval of 1 s or 5 s would sample three phases of it.
- **The default is 5 s, not the proposed 1 s.** At a fee of 0.01 USD, a gateway costs 172.80 USD a day instead of 864 USD. Twelve samples a minute show a late gateway, but no p99. So the
  alerts use the share of payments above 2 s, and the dashboard's p99 covers 10 minutes.

`TilburyGatewayLate` needs a share above a half, and another gateway at a quarter or less. `TilburyChainLate` needs all above a quarter. With one threshold for both, a chain near it would name
whichever gateways are farthest from the probe. With these two, no gateway above a half goes unreported. The probe cannot tell a late chain from its own slow link; the runbook says how to.

## The lag

| option | |
|---|---|
| The time of the last payment | An idle lane and a stuck program look the same |
| The finalized height or the last heartbeat | It rises while a gateway withholds payments, a gap is open or a bridge is unassigned |
| A lag that the program computes | A blocked thread keeps its last value, and a wrong clock shifts it |
| **The block time of the last complete audit** | Chosen. It is proven, and Prometheus subtracts it from its own clock. The listener has its own thread |

An idle terminal audits every 45 minutes, so with `--metrics-address` it audits every 10 s. Over 120 s, its connection carried 11,424 bytes instead of 33, which is 250 MB a month. That is
why a fleet on cellular links should not enable it. Making it expect a payment would have needed no code, but opens a second connection and every gateway's commit feed.

A relayer has no audit. It exports the block time of the contract's next payment, or the gateway's head if that claims to have none. The claim never overrides a proven payment.

## The clock

A node's offset is the age of a peer's status minus half the round trip. With 1.2 s in one direction, that gives 0.60 s, as we measured. No protocol can tell this from a wrong clock, but the
error is at most half the round trip. So the alert now adds that to its threshold, as the seats' `wrong_clock` already did. In five regions, the threshold thereby rises from 100 ms to between
about 180 and 250 ms (calculated). `TilburyNodeSlowLink` names the real cause: the node is far from *every* seat. By reading, a Prometheus that scraped only that gateway would have blamed every
seat's link, so such a node no longer counts for `TilburySeatSlowLink`.

## On real programs

`benchmarks/monitoring/measure-alerts` runs 7 validators, a standby and 3 gateways with the delays of five regions, the probe, three bridges and two terminals, of which one receives about 670
payments/s. Prometheus has the unchanged rules and intervals of `deploy/`. Up to four such runs shared four cores, on a machine that was also building. These are all runs.

| fault | observed for | every alert that fired, and when |
|---|---|---|
| none | 495 s | none. The p99 was 1.79 to 1.81 s, no payment took 2 s, and no lag exceeded 13 s |
| a gateway's packets to its peers are 1.2 s late | 420, 130 and 130 s | `TilburyGatewayLate` with its URL after **68, 63 and 62 s**; `TilburyNodeSlowLink` after 74, 74 and 79 s. Its offset was 0.60 s, and the clock's alert stayed silent |
| a bridge is killed, and another gets SIGSTOP | 150, 130 and 130 s | `TilburyClientDown` for each after **66, 68 and 68 s** |
| in the same runs, another process locks the third bridge's database, and no payment arrives | | `TilburyLaneLate` after **56, 59 and 58 s** |
| every vote is 900 ms late | 150 s | `TilburyChainLate` after 52 s, and no gateway. The median was 3.7 to 3.8 s |
| a gateway is killed | 170 s | `TilburyGatewayLate` after 67 s, `TilburyNodeDown` after 68 s, and `TilburyGatewayFailsPayments` after 152 s. Its payments counted as `timeout`, and its median as 10 s |

No alert fired in the 75 s before any fault. Through the late gateway, the probe's median was 2.60 s and its p99 2.99 s, against 1.44 and 1.92 s through the others. The review's 6 s, at 20
payouts/s through `serve`, did not appear at one payment in 5 s, and its cause is still not traced.

The delay is the node's `link_delays_ms`, as in the review. The kernel had no `netem`, so the gateway's answers to clients were not delayed too. A relayer's and a webhook's gauges are tested on real
processes, and their alerts only with `promtool`. Grafana was not available; a test runs each panel's query against Prometheus.

## What we got wrong

The first test of an idle consumer used a bridge, and still passed with the extra audits disabled. By reading, a new bridge audits often for ten minutes, because its assignment is a parked payment
whose refund it expects. The test now uses a terminal. The bridges of the runs above were in that state, and the idle terminal was not.
