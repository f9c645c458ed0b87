# Edges: terminals' connections without a ledger

## Problem

A subscriber cost a gateway 3.6 KiB, and 17 µs per push. But only a gateway could hold its socket, and each gateway executes the chain, stores every
receipt, and is a peer of every validator. With 100 million accounts, that is 17 GB of memory and 1.8 TB of disk per 131,072 connections. The 257th
gateway never became ready, and each cost every validator 6 millicores at 20,000 transfers/s. A gateway's death disconnected all its terminals.

Every figure below is from 3 cores of a 32-core virtual machine whose load average was 45 to 140. CPU times are usable; latencies are noisy.

## How an edge gets receipts

Only the chosen option was built. The others' figures are calculated for 8 edges at 20,000/s.

| option | verdict |
|---|---|
| A proxy with one upstream socket per terminal | It saves the gateway nothing. |
| A [multiplexed subscription](multiplexed-subscription.md) to its terminals' streams, which was the plan | 81 bytes per receipt of the chain and gateway, since a receipt with its path has 650. But both gateways hold 250,000 positions, a reconnection repeats them all, and 1.2 MB follow each certificate: 10 ms at 1 Gbit/s, and 120 ms in a surge. |
| Whole blocks, pushed on one connection | A block is executed just before its parent becomes final, so its 2.2 MB would delay that certificate. |
| **Announcements on a feed, and one download per block** | 150 bytes per receipt, once for both gateways, and off the critical path. `receipts_root` proves completeness. Gateways keep nothing per terminal, and the edge runs their dispatcher unchanged. |

The price is that an edge reads every transfer, and that with commit certificates the download can be on the critical path, which was not measured.

The edge verifies certificates, at one pairing per block and mode. Without that, one false high tip would stop it for good, since tips never fall. Its
light client has no trusting period: a checkpoint requirement would let a stale file prevent the restart of a server that nobody trusts.

## Audits

Two million terminals send 740 standing audits per second, 6,700 for 40,000 open invoices, and two account reads for each of 4,000 new connections.
Forwarded singly at about 50 µs, that is 0.8 cores, and an edge's death adds 500,000 requests. A cached record would be too old for an invoice's
expiry, so edges batch instead. The traffic of 250,000 terminals, 1,900 account reads per second, became about 145 requests per second.
At 400 transfers/s the median of three gateways then used 0.10 cores in all.

## Against larger gateways

`benches/terminal_traffic.rs` gave either server the traffic of 250,000 terminals at 20,000 transfers/s, twice.

| | edge | gateway |
|---|--:|--:|
| cores | 0.37, 0.40 | 0.57, 0.69; without terminals 0.30 to 0.39 |
| memory, with 200,000 accounts | 243, 252 MiB | 537, 523 MiB |
| push after that of an unloaded gateway, median | 19, 22 ms | 27, 17 ms |
| the same, p99 | 88, 78 ms | 153, 95 ms |

Those delays are the fan-out on shared cores: at 400 transfers/s the edge's median was 2.8 and −1.1 ms. Terminals cost both about the same CPU time.
So a larger gateway is as fast, and what edges save is the ledger, the disk, the restart time and the exposure of the mesh.

With 10 terminals at 3,000/s, alternately:

| | gateways | edges |
|---|--:|--:|
| p99 of submit to verified | 1,566, 1,559, 1,578 ms | 1,573, 1,598, 1,582 ms |
| median of final to received | 10, 11, 11 ms | 15, 20, 19 ms |
| p99 of final to received | 25, 25, 26 ms | 34, 69, 61 ms |
| a gateway is killed: disconnections, maximum latency | 15; 1,674 ms | 0; 1,667 ms |
| a gateway is paused for 8 s: the same | 5; 6,637 ms | 0; 1,696 ms |

## Many real terminals

The fleet pays 1.3 ms per connection and per paid block, so 3 cores cannot run 2,000 paid terminals. These runs had one validator.

- 100,000 terminals, 200 of them paid, on 8 edges at 10,000/s: a p99 of 1,765 ms. It was 1,741 before and 1,760 after a gateway's death, and 1,744 and
  1,733 around an edge's. Half of that edge's 12,500 terminals needed 33 s to pass an audit, on the fleet's starved low-priority threads. With 1,000 terminals per edge,
  all needed 1.02 s. The edge itself connects and audits 13,000 sockets in 1.2 to 2.1 s.
- 200,000 terminals, 100 of them paid, on 12 edges at 20,000/s: a p99 of 2,432 ms with saturated cores, and every transfer resolved. Terminals reported 8,509
  disconnections. All 1,030 logged ones were timeouts of 5 s, which also occurred in a start without any fault. That run thus does not show that a gateway's death disconnects none.

## What failed

- **An empty Tokio channel takes 1.3 KB.** A `VecDeque` with a `Notify` reduced a subscription from 3,989 to 2,641 bytes.
- **The feed announced finality too early.** A gateway raises its committed tip first, with the direct-child certificate. The edge then asked for an ancestry proof that was `not_final`, in 3 of 6 runs of a random test.
- **A gateway's state trails its tip.** The edge refused account proofs below its own tip, and ended about 30 subscriptions in a minute under load. The scripted chain had published both at once.
- **One gateway's retention hid the other's.** Its stream range made clients skip receipts, and its `unknown` denied a final payment. The edge now merges those answers.
