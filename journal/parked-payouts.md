# Reporting and retrying parked payouts

## Problem

An unfunded contract parked 100 of 100 payments. The relayer printed four `payout` lines, because it reported the call that it had
sent, and `relay status` said "usable". Funding the contract paid nothing, because no command listed or retried a parked payment.

## Decision

A step's report is decoded from the events in its receipt. Parked payments are found in the contract's state.

| way to find them | result |
|---|---|
| A list in the contract | Released contracts lack it, and the new one is within 150 bytes of the size limit. |
| `eth_getLogs` for `Parked` | A relayer does not know the deployment's block, and nodes limit the range or prune logs. |
| Remember the relayer's own receipts | It misses other relayers' batches, restarts and reorganizations. |
| One `eth_call` per sequence number | A request for each payment that the lane has ever had. |
| **A reader contract that is never deployed** | Its constructor reads 1,000 numbers, and reverts with the result. It works on every release, and stops early at a node's gas limit. |

The relayer keeps a cursor that cycles over the lane, and in each step the reader simulates the retries of one page. Simulating one per step was built first: 300 unpayable payments of 0.01 USD then delayed a payable one by 5 minutes. It needs no timer, and no recovery after a
reorganization. A retry follows the comparison of the gateways, so a known fork stops it too. It precedes new payments, which would
otherwise starve it on a busy lane, unless the contract needs a refresh.

## Costs

A cycle takes one step per 1,000 payments, or more if failing retries exhaust the gas of a call. By calculation, that is 17 minutes for an idle lane of a
million payments, and `relay status` makes 1,000 requests there. Each retry is a transaction of its own.

A token that calls its recipient lets that recipient pass the simulation and fail on the chain. So a retry gets 1,000,000 gas, and a process
gives up a payment after three mined failures. No test covers that limit.
