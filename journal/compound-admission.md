# Compound transactions in the mempool and the gateway

## Problem

The mempool assumed that a transaction has one fee asset and at most 640 bytes, and the gateway that its receipt has its ID. A compound
transaction has up to 16,384 legs and 1.3 MB, and a keyed one's receipts name the key instead. The cases below were found by reading the code.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A batch above a proposer's capacity, which can be 4,096 | It goes once it is the oldest, and counts as half of the proposal. | The old selection stopped at the first batch that did not fit, so one such transaction emptied every block. Skipping it would starve it. |
| The fee check of a peer's batch | Half of the weight must pay, with no sample if any weight is above 1. | By count, 100 paying transfers carry 1,948 free legs. |
| The waiting list | It counts a compound transaction by its size. | By count it could hold 4 GB. By legs, a large payroll could never wait. |
| A missing `previous` | `not_final`, which the SDK retries. | It could wait for days. `invalid_transaction` would end a payer's retries at a gateway that is one block behind. |
| An accepted transaction whose key another one uses | It is still sent, and pays its fee. | Dropping it leaves its sender without a receipt or a refusal. |
| Receipts by key | One more index entry of 16 bytes, for the first leg. The others follow in the owner's stream. | An entry per leg costs up to 256 KiB per key. Indexing only prefixes would change the format of every stored run. |
| The status of a keyed transaction | By its receipt ID, which the JSON result names. | The index is rebuilt from receipts, which lack the transaction's ID. Answering from recent blocks alone would turn `final` into `unknown`. |
| The submitter's window | It counts a transaction by its size, and extends the timeout with it. | By count, three large transactions share a request that exceeds the body limit on every retry. |

A copy at another gateway can use the key while a transaction is being verified. The gateway must then accept it, and not answer `key_used`.

## Measurement

With 7 validators and 2 gateways on 4 busy cores and the reference delays, seven sequential transactions of 16,384 legs and 1.29 MB each took 1.2 to 1.5 s
from the submission to `final` at the other gateway: about 11,000 legs per second.

## Checks

Gateways refuse most invalid transactions, so a simulator that only submits would rarely test the ledger's own rules. Some therefore arrive in a peer's
batch, beside enough transfers to pass the fee check. Eight mutations each disable one rule. One went undetected in 500 seeds, because the quota's check
never recorded a quota. All are now detected by seed 0 or 1. The workload is an option, because adding it to `Scenario::generate` would change every
regression seed. Seeds 0 to 399 pass with it.

The history checker's rules for version 4 follow the specification, and reproduced the test vectors on their first run. They are less independent than
the older rules: the same model wrote the ledger's key table, and had read the encoding's source, though not the execution's.
