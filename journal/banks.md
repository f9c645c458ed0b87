# Payments between banks

## Problem

Release 0.5.0 moved money between accounts, and not between people. A user's trial found:

- A payout has one field of 64 bytes. The service refused 140 characters of remittance text, a phone number as the recipient, and an ID together with an IBAN. So no payment could carry the two parties that FATF Recommendation 16 requires.
- The receiver could decide first only through a hold, whose median was 3.5 s instead of 1.2 s.
- After an exchange of 10 USD for 9 EUR, the recipient's refund went to the dealer. A refund had no reason.
- A bridge parked 500 USD whose payer saw `paid`, and nothing could give that back.

## Design

`tilbury-bank` sits above the service, and nodes see ordinary transfers. It has one rule: **each step proposes a value to a store that keeps the first one, and continues with
the stored value.** A kill, a second replica and a lost answer are then the same case, a repeated proposal. There is no lock, lease, timer, outbox or recovery pass.

| step | store | first value for | why it must be stored |
|---|---|---|---|
| content, salt, order ID | sender's table | UETR | A UETR has no time, so the ledger could keep it only as a permanent name. |
| acceptance or rejection | receiver's table | sender, UETR | A hook can answer twice, differently. A credit needs the content. |
| decision, with the quote | sender's table | UETR | A restored or dishonest receiver can answer twice. One replica would report `rejected` while the other pays. |
| transfer or cancellation | ledger | order ID | [The engine](pay-once.md). |
| outcome | sender's table | order ID | It outlasts the receipts, and a rejection can race a cancellation. |
| match | receiver's table | receipt; sender and UETR | A second exact transfer must not be a second credit. An unmatched one may have been returned, so a later acceptance must not credit it. |
| return | ledger | the payment's refund key | It is permanent, so no restore repeats a return, and a return excludes a refund. |

Three consequences:

- **No task follows the account.** A receipt is matched by whoever reads it first, in any order, and the back end's feed position is the only cursor.
- **The receiver's row is a backup of the sender's.** The proposal has the order ID. A sender that has lost its row proposes again with a new ID, and gets its own signed first proposal back. Answering
  "duplicate" as a rejection would have said "not paid" about a paid payment.
- **Only the receiver's rejection ends a payment without the ledger.** A dealer's refusal costs a cancellation, because before a restore the same order can have had a quote.

The proposal and the request for a quote run at the same time, since the reference is known before the acceptance. So an exchange also costs one round trip.

A return of anything else than a credit proves its customer from the block: a payout's receipt ID is the hash of its transaction, which names the customer. A receipt of a single keyed order needs no block.

## Options that lost

| option | why |
|---|---|
| No database: the UETR as a permanent name, and a salt derived from a secret | 1,000/s use up an asset's 25 million names in 7 hours, at 0.11 USD instead of 0.01 each (calculated). The receiver needs a table in any case, and the sender could not prove a rejection. So the database is required, although the plan had this as a fallback. |
| A hold that the receiver captures | Two blocks, a fee for each rejection, and the parties still need a channel. |
| The parties encrypted on the chain | 64 bytes do not suffice, and data that can never be erased is personal data when a key leaks. |
| The back end fetches the quote | It needs the order ID and the reference first, so a payment would take three requests, and a pacs.008 could not. |
| The sender tells the receiver of the transfer, or of a return | That message needs an outbox and retries. The receipt already arrives exactly once. So a return's reason is in its reference, encrypted with the proposal's salt, because `MD07` means that the customer has died. |
| A return through a reverse exchange | It can fail for lack of a quote, and someone must bear the spread. The debtor's bank gets what the creditor's got. |
| A return under a timed ID from the table | It saves 0.10 USD and a name, but a restore repeats it, and a refund could follow it. Names bound the returns to 25 million per asset; rejections use none. |
| A task that matches receipts in order, with a cursor | It needs a leader or a compare-and-set, and a rule for gaps. Order does not matter, since any one exact transfer may be the credit. |
| The directory on the chain | Nodes would learn of banks, and each change of a URL would need the protocol. |
| The chain's authority account verifies the directory | Its signers can change, and gateways only claim them. A pinned key needs no gateway, and can stay offline. |
| The signing time as the directory's version | One signature with a fast clock would block all later ones. |
| The account's key signs messages | It can be in a token, shared or limited, and a service signs two messages per payment. |
| Mutual TLS between participants | A signature outlasts the connection as evidence, and passes a proxy. |
| TLS in the service | It would repeat the gateway's reloading of certificates. Refusing every address but loopback cannot be misconfigured into plain text. |
| HTTP/2 between participants | Not built. nginx and HAProxy allow about 100 streams on a connection by default, which is 1,000/s at a round trip of 100 ms. A pool of up to 1,024 HTTP/1.1 connections has no such limit, but pays handshakes at a step of the load. |
| SQL literals, as the sink sends them | PostgreSQL logs the text of a failed statement, and not its parameters. |

## Tests

`scripts/check-banks` runs both files of `examples/banks` on real programs, with PostgreSQL and TLS.

`check_faults.py` offers 10,000 payments at 125/s: 20% exchanges, 1% to a closed account, 1% returned, 1% screened at random, 1% racing a cancellation, and 10% at both replicas at once. One or both replicas of a participant
are killed every 1.5 s on average, and the database every 20 s. Each proxy loses, repeats, swaps or alters 2.5% of the messages. It then repeats and alters each payment, compares both replicas' feeds with the live one and with the answers,
checks the proven balances, and searches all blocks, logs and metrics for the names.

| run | paid | of them exchanges | returned | rejected | cancelled | kills of sender, receiver, dealer, database | repeated requests |
|---|--:|--:|--:|--:|--:|---|--:|
| first version, 4 cores | 9,802 | 1,984 | 100 | 152 | 46 | 33, 37, 13, 3 | 6,694 |
| after the fixes below, 4 cores | 9,837 | 1,987 | 100 | 149 | 14 | 33, 37, 15, 3 | 4,107 |
| the same on 2 cores | 9,786 | 1,981 | 100 | 146 | 68 | 29, 33, 11, 5 | 18,852 |

A fourth after the last change paid 9,850, rejected 137 and cancelled 13. Each run passed, and none has failed without a mutation.

[Sixteen guards](patches/banks-mutations.patch) of the first version were disabled in turn. Ten failed a single case, and five failed the fault test with 3,000 payments. The binding of a reply to its request
survived: the proxy swapped a reply for the previous one, which in 97% of cases says the same. It now swaps it for the latest opposite one, and that mutation fails too. The sender's stored decision was caught only by its returns, because the
receiver's table hides a second answer. A further case therefore makes the receiver accept to one replica and reject to the other.

Writing the cases and reading the states again found these faults in the first version:

- A cancellation did not ask the receiver, so after a restore it reported a paid payment as cancelled even with the receiver up.
- A look-up after a kill dropped the reason of a cancellation.
- A silent dealer delayed a rejection, and a cancellation, by 20 s.
- A mistyped BIC claimed an empty database for ever.

A model that had not written the code then tested it, and found three more. All 13,131 statuses of its two campaigns equalled the ledger's.

- A return was matched only if its row had a decision to pay. A paid exchange that is recovered after a restore has no quote, so 32 of 218 returns were `unmatched`. The condition guarded against a receiver that returns money which it
  never got, which costs only that receiver. It is gone, and 288 of 288 matched across seven restores.
- The service's own path of a return published the reason of a bank's credit, and the debtor's bank could not match it. Both paths now have one handler. A transfer whose acceptance is lost goes back with its UETR and no reason.
- The manual said to repeat every lost payment. One that was cancelled before its receiver saw it is then paid, because nobody has a record of it. Only the manual has changed.

`check_iso20022.py` once found a statement 0.38 EUR above a balance that it read afterwards. It sends 1,000 payments to both replicas at once, and a repeated transaction pays its fee with `key_used`, which can be after both have answered. Eight
further rounds did not repeat the difference, but one had 38 such fees in the block after its last payment. The test now compares the statement with two equal proofs around it.

## Speed

`examples/banks/measure_latency.py` offers 1,000 payments/s for 20 s, as a step, on an otherwise idle machine with 32 cores: 4 validators, two replicas of each participant, and one PostgreSQL server whose `fdatasync` takes 0.15 ms.
The proxies end TLS, and add 100 ms to each request, but nothing to a handshake. The chain's p99 is that of 100 payments/s of another account at the same time. The aim is the chain's plus 200 ms. Every payment was paid, and credited once.

| | p99 in three runs | the chain's | difference | CPU time per payment: sender, receiver, dealer |
|---|--:|--:|--:|--:|
| direct | 1,663, 1,654, 1,647 ms | 1,533, 1,530, 1,526 ms | 130, 124, 121 ms | 1.0-1.2, 0.7-0.8 ms |
| exchange | 1,697, **1,779**, 1,673 ms | 1,535, 1,547, 1,529 ms | 162, **232**, 144 ms | 1.8-2.0, 0.8, 0.5-0.6 ms |

One run of exchanges misses the aim by 32 ms. The host withheld 57 CPU seconds during it, against 8 and 0.3 in the others. The receiver answers in 2.6 to 5.1 ms on average, hook included, and its back end has
a credit 870 to 1,161 ms after the block's time at the p99. A payment takes 2.1 kB in the sender's tables and 1.7 kB in the receiver's.

The first three runs missed by far: 2,159, 4,252 and 5,613 ms direct, and 1,888, 6,652 and 4,944 ms with an exchange. The guess was the database's 16 connections. But the one Python proxy took 0.97 ms per request, so it was saturated, and two of those runs also
lost 205 and 331 CPU seconds to the host. The benchmark now has four proxies and hooks, and the product's path did not change.

A payment costs the sender ten times the CPU time of a payout at 20,000/s: a request with TLS, a signature and its verification, and three statements. The profile is flat, with 29% in the kernel. The statements are not prepared, and cost the database about 1 ms per payment at the sender.
Only the outcomes share a commit, because a block's 750 payments end at one moment; that was not measured alone. A database with slow commits would need the same for the other two writes: 16 connections carry 800 payments/s per replica at 10 ms (calculated).

## What remains

- A restore of the sender's database together with a silent or also restored receiver: two known issues. Deriving the ledger's key from the UETR would let gateways find the earlier receipt, but a timed ID is its own key's name today.
- A receiver that claims an earlier proposal which the sender cannot verify blocks that payment's end. The sender cannot tell that from its own replaced key.
- Rows are never deleted, and deleting one is a restore for it.
- No back end is told that an accepted payment was never paid. It must not reserve anything for longer than ten minutes.
- There is no request for a return (camt.056), no partial return, and no request to pay.
