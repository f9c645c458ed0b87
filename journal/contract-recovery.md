# The contract's recovery asks for the fork's height

## Problem

After a fork, the contract has used some sequence numbers for the abandoned chain's payments. It stores one finalized header and one counter, so it
cannot tell which. Testers showed that a recovery then skipped payments, paid parked ones of the fork, and paid its stored proofs.

## Options

Only the last was built. The gas of the others is estimated from the price of storage.

| option | result |
|---|---|
| Check that the contract's finalized block is on the continuing chain | It proves nothing: a fork's payout at a lower height leaves that block unchanged. |
| Check that the lane has as many payments as the contract has processed | It misses the payments that the continuing chain got during the fork. |
| A 32-bit fingerprint of each receipt | It needs no question, but about 3,000 gas on each payment of 16,100, and does nothing for deployed contracts. |
| The anchor of each payout | 22,000 gas per payout, and no bound on how far back to compare. |
| Decode the calldata of earlier payouts | Nodes limit their logs, and a call through another contract is opaque. |
| **Ask for the last common block** | chosen |

The operators know that block once they have chosen a chain, and a lower height is safe. The same answer moves a released contract's lane.

Payments under used numbers are parked and not paid, because both chains usually have many of the same transfers, under any numbers.

## Cost

| gas with 45 signers | 0.4.0, from its manual | measured now |
|---|--:|--:|
| update | 256,000 | 259,000 |
| handoff of 15 seats | 433,000 | 437,500 |
| each of 20 payments | 16,100 | 16,200 |

One more storage read is 2,100 of that. With the new functions the code had 26,442 bytes, above the limit of 24,576, so the optimizer's `runs` fell
from 2,000 to 800, which gives 24,424 bytes. The limits of `evm_gas_stays_within_its_limits` rose by 3,000, and by 100 per payment.

## What remains

A transfer that the contract paid from the fork can execute on the continuing chain under an unused number, and is then paid again. The first payout
is part of the fork's loss. A fork that keeps running with the same validators after the recovery has valid proofs.

## The property test

`lane_model.rs` makes random payouts, replays, retries and resolutions across six freezes, with forks, recoveries and moves. Its first version read
`reviewEndSequence` from the contract, and passed a mutant that let anyone retry a payment under review. It now computes that number itself.
It passes 20 seeds, and fails for that mutant and for two others of the review and of `trustedSlot`.
