# TLS, access tokens and quotas

## Problem

In a trial of 0.3.0 as a bank's operator, anyone who reached a gateway could read all transfers: 308,357 in 1.6 s. nginx added TLS, passwords and
a request rate. But a proxy cannot count transfers, because one request holds 2,048, and it cannot tell whose receipt an ID names. Three constraints shaped the design:
edges have no state, released terminals can send only a URL's password, and several commands read what belongs to another account.

## The token

| option | verdict |
|---|---|
| a customer header from a trusted proxy | it keys quotas, but every operator would have to build the mapping to accounts |
| a table of passwords on each server | every new terminal changes a file on every edge |
| an HMAC | an edge that is broken into can issue tokens |
| client certificates, or a signature per request | released terminals have neither, and a terminal holds no account key |
| a JWT with EdDSA | equivalent, but an address takes 65 bytes instead of 32, which halves the accounts that fit a header |
| **Borsh with the operator's Ed25519 signature** | chosen. 128 accounts fit 8 KiB after two Base64 encodings, and PKCS#11 keys work already |

Only the last was built. An account's request is checked when the token is issued, against its current signers, so servers need no ledger.

## Where the rules are

An edge forwards reads with its own token, and shares one answer among equal concurrent requests. A check in the gateway's handlers would see only
the edge. Forwarding the customer's token would end that sharing. So one layer wraps both backends. Where only the answer names the accounts, it decodes the
answer, and withholds what it cannot decode. A route without a rule is for peers. The route test is generated from the OpenAPI document, with the same default.

## Reads of other accounts

| need | rejected | chosen |
|---|---|---|
| a refund reads the payment | the ID as a capability: a keyed ID follows from an address and an order's name | the sender or the recipient |
| an exchange reads the dealer's receipt | a token for the dealer's account | the query carries the transaction's body, which hashes to the ID and names its parties |
| a payer checks a recipient's freeze, a dealer's signers, and the account price | refusing: a batch would fail halfway | controls without amounts, with `is_absent` |
| a joined transaction checks the other party's key | `not_found` for a foreign receipt: the check would pass silently | `forbidden`, which reveals that the key was used |
| a hold that is not open | its proof: it contains the neighbouring record, so arbitrary IDs would list all holds | withheld; the client accepts the refusal only if all its URLs have a password |
| `payments --totals` | the token in the terminal's database, and so in every backup | `--gateway` |

Proofs of absence for a token's own addresses still show one neighbour. Hashing the leaf's value separately would change the account proofs
of released terminals, and without a salt, amounts could be guessed.

## The quota

`governor` refuses forever a cost above the burst, and a transaction has up to 16,384 legs. So the last transaction may overdraw. The rate then holds only on
average: 6,000 rows passed in 3.6 s at 300 per second, and 20,000 rows took 133 s at 150 per second. Payers that size their transactions by the quota would
smooth that. The refusal is per transaction, because status 429 makes a client pause its reads too.

At first, peers had a quota and a request rate too. But an edge is one customer of its gateways: two customers' files of 10,000 rows overdrew its quota, and a third
customer's transfer expired. With 100 requests per second everywhere, one customer's reads refused 116 of another's 232. So only the server that a customer reaches limits it.

## Cost

One sequential Python client on loopback, against two gateways of one chain. Development profile, two cores shared with the six nodes, on a busy machine. Ranges of three alternating rounds:

| request | open: p50, p99, server CPU | TLS and a token: p50, p99, server CPU |
|---|---|---|
| account proof | 135-166, 570-623, 56-68 µs | 184-199, 696-708, 79-88 µs |
| payment proof, whose answer is decoded | 143-308, 569-783, 61-120 µs | 243-397, 901-1,107, 105-172 µs |
| new connection and status, P-256 | 0.29-0.36, 0.8-1.3, 0.13-0.16 ms | 5.5-5.9, 8.3-14.9, 1.5-1.7 ms |

TLS and tokens were not measured separately, nor under the `reference` load. The handshake dominates: at that cost, 60,000 reconnections need
about 95 s of CPU time, on the threads that also push payments. A release build has not been measured.

rustls can keep written bytes, so the push path flushes after its direct write. That buffer is limited to 16 KiB, because no pool counts it.
Files are compared by content every second, since Kubernetes replaces links and nodes ignore SIGHUP.
