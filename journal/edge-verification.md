# An edge whose gateway lies

## Problem

An edge verified only what followed from its tip: certificates, blocks and recent ancestry. It cached an old handoff or a catch-up page unchecked, so one
lie disconnected every returning terminal for a term. Reading the code for that showed five more gaps: the certificate of an account proof below the tip,
ancestry proofs to an old anchor, forwarded receipt proofs, and refusals of a request or of a transaction, which it believed at once. It also did not
notice a gateway that accepted submissions and discarded them, and a payer's retry through the same edge reached the same gateway.

## Old set changes

Only the chosen options were built.

| option | verdict |
|---|---|
| Compare both gateways' answers | Honest pages differ, and a difference does not show who lies. |
| Keep the light client of every term that the edge has passed | A catch-up skips most terms by checkpoints. |
| Verify handoffs forwards from genesis | One request and one pairing per term, and a year has 210,000 terms. |
| **Prove the term's root against the tip, and check the set against that root** | Two requests per term that a client asks for, and no pairing. It needs one gateway with that header. |

The same client verifies any certificate, so receipts and accounts are now checked as a terminal checks them. The feed has already verified almost every
such certificate. That replaced two special cases: a repeated account request after skipped blocks, and a backlog that forced its client to a newer anchor.
An empty page is compared with the account's counter, which adds one batched account read to each empty poll.

The first version waited for the header of a client's anchor. A gateway needs only that header's parent, so a client that was one block ahead got `not_final`
from an edge alone. The path of a block in its child's history consists of the peaks of its own history, so the edge now derives the child's root from that path.

## Submissions

| option | verdict |
|---|---|
| Submit everything to both gateways | It doubles their admission work, and both send a batch before they see the other's. |
| Ask the second gateway whether it holds a sample | A liar could accuse the honest gateway, and a sample misses the censorship of one payer. |
| Search the executed blocks | It would react a slot sooner, but a gateway can announce blocks that it has invented. |
| **Search the next four final blocks** | One hash and a few table look-ups per transaction. A discarded transaction is about 3 s late. |

A missing receipt alone blames nobody: the transaction can be an old one, or one that blocks skip. The gateway loses the submissions only if the repetition
executes. A backlog of the chain looks the same, so that penalty starts at 30 s, and grows fourfold when losses resume after it.

## What remains

Answers without a proof cannot be checked, and those for holds, holders and governance are not. If the honest gateway lacks an item and the other claims
to be overloaded, the client is told to retry.
