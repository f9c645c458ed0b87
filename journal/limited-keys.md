# Limited keys

## Problem

One HTTP request to the service paid 9,000,000,000 EUR to an address without an account, in 1.4 s. Every key and the one token could spend the whole balance, and a signer set
does not help, because `serve` holds all of its required keys in one process. Replicas share no state, so a limit in the service would be multiplied by their number, and a stolen key
would not ask the service at all. Only the ledger can enforce it.

## Decision

An account lists limited keys, each with an expiry and, per asset, a maximum per payment and a limit for any 24 hours. [The specification](../docs/specification/compound-transactions.md#limited-keys) has the rules.
The promise is about receipts, so a test can check it without knowing them: no 24 hours of the key's transactions take more than the limit from the account.

## Each way around the limit

| way | rule |
|---|---|
| Fees of failing or refused transactions | They count. A transaction whose fees do not fit is skipped, as one is whose balance lacks them. |
| Prices of names, of offline transactions, of new recipients and of notice accounts | They count, also against the maximum per payment. A leg's price is computed before it runs. |
| Free legs: an issuer's cancellations, and a frozen recipient's release | Nothing is free for a limited sender. A free release that fails at the limit leaves its hold open, so it could have been repeated without end. |
| Place a hold, release it, and get the allowance back | A hold counts when it is placed, and nothing is ever given back. So no hold needs to remember its key. |
| Release a hold for the account, or capture 0.01 of it | What the account gives up counts as a payment. With a hash lock, it can have paid on another ledger already. |
| Many legs, or many transactions in one block | Each leg is checked against what the earlier ones have left. |
| An exchange, or a sponsor for another account | Each limited party has an allowance. The sender's has all fees and prices, and an atomic failure reverts all but the fees. |
| Sign as the customer with a key that is also the dealer's limited key | A limited key that belongs to two parties authorizes neither. |
| A refund | It is a payment. |
| An asset without a limit | The key cannot use it, for a fee either. |
| 1,000 at 23:59 and 1,000 at 00:00 | There is no calendar day. Costs are kept by hour, and 25 hours count. |
| Change the limits to reset the costs | Only the signers can, and an asset keeps its costs. Removing a key and adding it again does reset them. That needs the signers twice, who could pay any amount anyway. |
| A stolen signer adds a key with no real limit, which outlasts the signer's replacement | `SetSigners` removes all limited keys, and the command warns of each. |
| Pay the account itself, which assigns a lane, or makes its own terminal release goods | No transfer or hold to the account is permitted. One of 0 is, because a file records its refund rows so. |
| A kind of leg that is added later | `compute_permitted_amount` lists the permitted ones. |
| Single-use salts of old payers | A limited key signs only compound transactions, which have none. |
| Revoke the signed files of 0.5.0 with the changeover key | That key is refused. |
| Block its own removal | `remove-key` without `--batch` has no order ID, and the name that revokes a signed file is random. |
| Fill the mempool with transactions that a block will skip | Admission reserves pending fees from the lower of the balance and the allowance. |

Two faults were found while writing the tests, before they ran:

- The block's costs are written to the records once, at its end, and `SetLimitedKey` writes them first. An atomic transaction restores the records when it fails. So anybody's failing, atomic
  `SetLimitedKey` would have erased every key's costs of that block. The write now follows the checks.
- An account with a signer set could have made its own address a limited key. That key's plain transfers take the fast path, which reads no limits. It is refused as `key_is_signer`.

## What remains: order IDs

A limited key can use any order ID of its account, for one fee. It can cancel `payroll-2027-02` in advance, or use up the name of a refund or a return. The order then reports `cancelled`, `failed` or
`conflict` truly, and needs a new ID. No money moves. This is `known_issue_limited_key_can_use_a_predictable_name`.

| option | why it lost |
|---|---|
| A namespace per key | A retry with another key, after a rotation or once the allowance is used, would pay twice. That is worse than a refusal. |
| Permit only timed IDs | The ledger sees a hash, and the deadline is no part of it. A timed entry for a name expires, but its receipt stays, and the payer stops at it with `earlier_order`. The service also needs names, for refunds and returns. |
| Show the ID's text, and permit UUIDv7s and a prefix | It works. But the text would be published, each order would grow by 37 bytes, and a quote would need a new format, because its dealer builds the customer's instruction. It is the design to build if this issue ever occurs. |

## A refusal is a failure

A leg above a limit fails like one without funds: it uses its key and has a receipt. So it is final or retryable by the existing rules, and the engine did not change. Skipping the transaction lost, because
it has no proof, it could execute an hour later when the allowance returns, and one such order would stop the 1,023 that share its transaction. `not_permitted` is a failure for the same reason.

The price is that failures use the allowance up. Once less than a fee is left, orders have no receipt, and the service answers 503 until their IDs expire or another key cancels them.

## The window

| option | worst 24 hours | state per asset |
|---|--:|--:|
| a calendar day, or a day from the first payment | twice the limit | 12 bytes |
| a token bucket that refills in a day | twice the limit | 16 bytes |
| a list of all payments | the limit | unbounded |
| **25 hourly sums** | the limit | 204 bytes |

A key that spends its whole limit at the same minute of each day is refused on the second, because a cost counts for up to 25 hours. 24 sums would allow twice the limit within 23 hours.

## Where the record is

The holdings table was the first choice, because it has proofs. But a proof of absence there contains the neighbouring record, and release 0.5.0 cannot decode a new kind. Its `balance` and its terminals would
have failed at random. So the keys are in table 5, of which no client sees a record. Its `is_removed` byte became flags, so a record without limited keys keeps its bytes, and snapshots, deltas and exports needed no new
format. The costs are a gateway's claim, and the receipt of `add-key` proves the limits by their hash.

A snapshot's leaf has at most 6,000 bytes. The first design, 8 keys with 8 assets each, had 20 KB, and one account could have made every snapshot invalid. So an account has 16 limits in all.

## Cost

Plain and keyed transfers run no new code. Any other compound transaction finds the limited keys in the record that it reads anyway, and tests an empty list per leg. These are the instructions of `finish_block` under
Callgrind, for 8 blocks of 10,000 transfers of `ledger_benchmark`, before and after the change. Valgrind has no SHA instructions, which inflates the totals, so read the differences.

| accounts without limited keys | before | difference | with one codegen unit |
|---|--:|--:|--:|
| per plain transfer | 27,505 | +33 | +5 |
| per keyed payment of an invoice | 40,835 | +27 | +4 |
| per transaction with 2 legs | 80,355 | +224 | +232 |
| per leg of 100 | 24,874 | -20 | +18 |

The first two differences are in functions whose source has not changed, and shrink with one codegen unit, so they come from inlining. No timed comparison was made, because this machine's noise is far above them.

These are the times of the serial thread for 75,000 keyed payments in one block, each a transaction with a `Multisignature`, in three alternating runs on 4 busy cores ([the patch](patches/limited-key-benchmark.patch)).

| senders | signed by the account's own key | by a limited key |
|---|--:|--:|
| 1 | 107 to 138 ms | 195 to 199 ms |
| 4,000, with 16 keys each | 174 to 231 ms | 326 to 354 ms |
| 60,000 | 209 to 256 ms | 427 to 554 ms |

So a limited key adds 1 to 4 µs to a transaction, and the service packs up to 1,024 orders into one. The tree of table 5 hashes at each insertion, so writing the record after each transaction would have hashed up to 5 KB and a path
every time. A chain of 100,000 such transactions per second would need a fast path for them, as keyed transfers have.

## Tests

The Python checker keeps its costs in a dictionary by hour, and has the same author. It reproduced every state root of `chain-limited-keys.json` in its first run. Each of twelve mutations of the rules failed its scenario:
a window of 24 hours, the lost costs above, no costs within or across blocks, uncounted fees, prices and releases, free legs and releases, a key of two parties, payments to itself, and keys that outlast `SetSigners`.
Without the costs within a block, the two replicas that offer 2,000 USD fail their test too. With them, exactly 1,000.00 USD is paid, on a chain without fees.

## The read-only token

It permits `GET`, and two listed `POST` routes. A new route with another method is refused until it is listed, and the test walks the OpenAPI document.
