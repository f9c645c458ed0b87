# The size of a payout

## Problem

A relayer sends one transaction per EVM block, and each had at most 32 payments: the number that fits in 2^24 gas if every token transfer consumes its whole limit.
A real transfer to a new recipient takes about 36,000 gas with its proof, so that used an eighth of the limit.

## Options

| option | verdict |
|---|---|
| A larger constant | It depends on the token, and on how many blocks the payments come from. |
| Start at the maximum, and shrink by the estimate | `payOut` returns nothing, and ignores the payments after its rate limit. So a simulation does not show that 127 KiB of calldata would pay one payment. |
| Several transactions per block | It needs more than one pending nonce, on which the relayer's replacement rule depends. |
| **Double after each payout, from what it has processed, and cut by the estimate** | A backlog reaches the limit in its fifth transaction. |

## Measurement

1,200 payments from one block to new recipients, on Anvil: 32, 64, 128, 256, 395 and 325 payments, the largest with a gas limit of 16.4 million. Before, it took 38 transactions.
With a proof per payment, as if each came from its own block, the 127 KiB are reached first, at 95 payments and 7.9 million gas. The mock gateway served such proofs, unlike a real one;
it now groups them, so the test of a low block gas limit uses 1.0 million instead of 1.3 to need a split at all.
