# Governance without a virtual machine

Nothing could change after genesis. The constraint on the remedy is that released terminals stop for good at a receipt or a state leaf
with an unknown tag. So all new state is under `system_hash`, and a payment's receipt keeps its bytes whoever signs it. Nothing here was
chosen by a benchmark; the figures are arithmetic.

## Shared accounts

| option | verdict |
|---|---|
| the address is the hash of the signer set | needs no state, but replacing a lost signer changes the address, and every payer must learn the new one |
| **a signer set in the state, and signatures that carry their keys** | verifiers still need no state, and the ledger compares keys |
| signatures that carry an index into the set | 31 bytes less each, but a batch could not be verified before its block's parent is executed |

The ID excludes the signatures. A failure receipt for an under-signed copy would let one signer cancel any joint payment, and let
anyone spend the account's fees, so that copy is skipped.

Ten signatures cost ten verifications. Limits of batches and blocks therefore count signatures. That also keeps the size limit of a
batch, which released nodes enforce, at 640 bytes per signature.

## Offline transactions

| option | verdict |
|---|---|
| a nonce per sender | a payment file would have to execute in order, and one skipped row would block the rest |
| the replay window's one-second buckets | 604,800 digests in every block's summary |
| **one-hour buckets in the same window** | at most 169 more digests, and no new table or snapshot section |

An offline ID occupies memory 2,000 times as long as an ordinary one, so it pays the account price. The maximum fee is a field of the body
that encodes as a prefix of the action. A wrapper action would have made every `match` on an action miss offline transfers.

## Fees of governance actions

The first idea was the staking asset, as for staking actions. Then the issuer of asset 0 could lock out the authority with a fee or a
freeze, and a treasury that holds only dollars could not set its signers. So the action names its fee asset. An issuer pays nothing in
its own asset: the issuer of a new asset has no balance yet, and a fee above the supply could otherwise never be lowered.

The authority cannot replace an issuer. If it could, it could mint every asset. The remedy for a lost issuer key is an m-of-n issuer.

## Freezes

A frozen sender is skipped, because a failure receipt would move frozen funds to the fee pool. A transfer to a frozen recipient gets a
failure receipt, so its payer learns the outcome at once.

## Signalling a version

| option | verdict |
|---|---|
| an operation signed by the vote key | a new statement, a new gossip message and signer state |
| a transaction of the owner | the cold key says nothing about the program that runs |
| **the proposer's `extension_hash`** | it is already signed and ordered, and the ledger writes it, so it cannot disagree with the code |

Signals are kept per vote key across terms, because a short term does not reach every proposer. The quorum is that of the ending set:
newcomers have not proposed, and with a third of the seats swapped the rest is no quorum.

## The block limit

It starts at the genesis parameter, which clients hold and which therefore never changes. Raising it automatically at the upgrade would
override an operator who chose a low one for small machines. New chains start at 750,000.
