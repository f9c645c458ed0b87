# The light client as a contract

## Problem

The bridge pays out on a partner ledger, and a Rust process with a key to the funds is a trusted party. A contract that
verifies for itself removes that party, but pays for every byte and instruction. The targets for a whole transaction were
215k gas for an update with all 45 signers, 420k for a handoff of 15 seats, and 12k for each payment in a batch of 20.

## Where the keys live

Prototypes, in gas:

| keys | 45 signers | 31 signers | handoff of 15 |
|---|--:|--:|--:|
| stored | 551k | 450k | 755k |
| in calldata, against a stored hash | 323k | 310k | |
| a stored sum, minus non-signers in calldata | 207k | 276k | 411k |

The last one won. The contract stores two hashes per set: the chain's own, and that of a summary with the sum of the keys.
With all signers, no key is in the calldata. Gateways serve the first 31 signatures, so the relayer replaces them with the
attestation that a later block recorded, which usually has all 45: 223k instead of 294k. Points come with their y
coordinate, because checking one costs 715 gas and decompressing 37k.

Lost: a zkVM (182 s and 48 GB for part of one handoff), Groth16 (a ceremony and recursion), and a threshold key (it names
no signers, so nobody can be slashed).

## From the first complete contract to this one

The prototypes had no trusting period, no conflict check and no checks of a new set, and the first complete contract
missed all three targets. A profile of the opcode trace by source function showed where the gas went.

| | first | now | change that gained it |
|---|--:|--:|---|
| update, 45 signers | 225,033 | 222,975 | the bitmap is read a byte at a time, and a full byte costs nothing more |
| update, 31 signers | 306,718 | 294,308 | the same loop, without overflow checks |
| handoff, 45 signers | 442,546 | 406,610 | 23k: the new seats are not logged, and the relayer gets them from a gateway; 9k: the search for a repeated key in assembly |
| each of 20 payments | 17,040 | 15,430 | 1.2k: the Merkle proof is checked leaf by leaf instead of level by level; 0.3k: the header is not sent twice |

## Why two targets are missed

- **Update, 223k.** Precompiles take 155.5k, the transaction and its calldata 33.3k, and four cold storage slots with two
  writes 14.8k. That floor is 204k, and the contract's own instructions are 19k. No function has more than 3k of them, so
  215k needs all of the parsing and of the trust rules in assembly. That is the code that a reviewer must be able to read.
- **Payment, 15.4k**, for 20 receipts spread over a block of 2,250. Calldata takes 6.0k, SHA-256 calls 1.7k, and the batch's
  storage 1.3k: a floor of 9.0k. The Merkle loop is 2.0k in assembly already, and the address with its checksum 1.0k. A
  running hash per lane would remove the paths, which are 6.5k, but it changes the account record that released terminals read.

Wrong guesses: more optimizer runs (4,000 instead of 2,000) gained 24 gas. Storing both hashes of a set as halves of one
slot would save 2.1k, but validators choose their keys, so a collision would cost them only 2^64 hashes.

## The relayer has no state

Each step reads the contract and asks one gateway. A journal of sent transactions would need its own recovery after a
crash, a reorganization or a second relayer. Without one, all three are the same case: the contract's `nextSequence` is not
what the relayer expected. `payOut` carries its own finality proof and skips processed receipts, so another relayer's update
cannot invalidate it.

## Review

A model that did not write the contract read `contracts/src` and the relayer at bc70a53, against EIP-2537, [protocol.md](../docs/specification/protocol.md)
and the Rust verifier. **It found no way to forge, repeat or skip a payout.** It is a reading with added test vectors, not an audit. The
available copy of the EIP is a draft with other addresses; the addresses were compared with a second source, and the tests call them on anvil.

| subject | result |
|---|---|
| Points | `G1ADD` checks the curve and the field, and the contract checks the flags against `y`, so a witness cannot choose a key's sign. The pairing checks the subgroup of the signature and of the summed key. Like the Rust verifier, it leaves the subgroup of each key to registration. |
| Identity | A pair with the identity contributes 1. The contract refuses an identity signature, and an identity key sum then fails the pairing. |
| Missing precompile | The size of the output is checked. |
| Quorum | The bitmap's length and spare bits are checked. The summary and the seats are bound to stored hashes. |
| Multiproof | Indexes ascend and are below the count, which the root binds. Every stored left sibling is consumed by a later leaf, so no leaf is left out of the root. Unused nodes revert. Leaves and nodes have different domains. |
| Replay | The chain ID is in each signed message, and the account and lane in each receipt. Only a successful transfer raises a lane's sequence number, and its amount is never zero, so no receipt can block the lane by its form. |
| Reentrancy | `payOut` and the payment of a parked amount share one guard. A parked payment is deleted before its transfer. |
| Access | Only the administrator moves funds or trust without a proof. A guardian can only freeze. |
| Parking by a relayer | A transfer gets about 300,000 gas or the call reverts. Anyone can retry a parked payment. |

Findings:

1. **A token that calls its recipient could block the relayer.** A transfer got all remaining gas. Two recipients that burn it left 1/4096,
   so every batch with both reverted, and the relayer never sent a smaller one. 287f735 gives a transfer exactly 300,000 gas and a batch 32 payments, with a test; the
   reviewer read that too. A token that needs more gas can now never pay.
2. **The rate limit is shared.** Anyone who holds `limit` can pay it to himself in each period, and so delay the lane for the price of a fee. The periods
   are fixed, so twice the limit can leave within a moment.
3. A checkpoint drops the old set at once, so it can invalidate another relayer's pending `payOut`. The next step repeats that with a newer proof.

### Refusals in the shared corpus

`proofs.json` lacked twelve cases, which it now has: no signers, two thirds plus a spare bit, a signature outside the subgroup, the next set's signature, a replayed
handoff, a changed stake or order, and signed sets with a repeated key, the identity key, a zero or overflowing stake, or no seat.

| refusal | tested in |
|---|---|
| One certificate in two wrappers; two conflicting certificates | Rust and the EVM tests. The corpus had no case that freezes a client |
| Keys that cancel; a key outside the subgroup; a link to the child of another parent | Rust only |
| False absence of an account | the corpus; the contract reads no account proofs |
| An index past the count in a tree of one leaf; an inner node as a leaf | neither the corpus nor the EVM tests |

All of these were added later, after the missing freezes had hidden [a bug](bugs/contract-pays-from-rival-parent.md). Those that need a
dishonest quorum are in `byzantine_cases`, because the fuzzer and the history checker assume that a refusal changes nothing.

The corpus compares only verdicts. For the identity key, the test's witness has no coordinate, so the contract refuses the witness before it reads the key.

The new cases found one difference: the history checker accepted a set with the identity key. It now refuses that.
