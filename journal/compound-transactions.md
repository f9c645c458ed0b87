# Compound transactions

Up to version 3 the ledger forgot a payment after 15 minutes, a salt had 48 bits, and no receipt named its batch. So the payer inferred what
was paid from resemblances, and 39 of 58 known issues concerned payers, terminals or bridges. Version 4 lets the ledger decide: a key executes
once, and its receipts name it. Deployed clients decode strictly, so no receipt, record or proof could change its encoding.

## What the ledger remembers

| option | verdict |
|---|---|
| A provable record per batch, with compare-and-set | Safe too, allows parallel parts, and proves absence. But a prototype took 106 bytes and 5.2 to 8.4 µs per record: 55 named payments/s in 7.1 GB, at 14 days each. |
| Revisions that announce a file's hash | The ledger does not tie a part to its revision, so two offline builds pay a mixture. |
| Keys for 92 days, with rent | They outlast the receipts, and a payer that copies its history does not need them. |
| Separate entries for refunds and deposits | Named batches cover both. |
| A single-use reference format, for invoices | It would cover old payers too, but changes every merchant's references. |
| **16 bytes per key until its deadline, committed by bucket** | A prototype held 100 million in 2.7 GB. It proves no absence, so a client sends, and lets the ledger refuse. |

## Where the code departs from the modelled design

| modelled | built | why |
|---|---|---|
| A second transaction type | A fourth `Action` | Signing, submission, batches and stored blocks keep their types. A keyed transfer has 208 bytes instead of 180, and is read at fixed offsets. |
| One authorization per owner; the sender pays if an owner's is invalid | One list of signatures; the transaction is skipped | The ID does not cover signatures. Anyone who saw the transaction could replace an owner's authorization, make the sponsor pay, and use up the ID. |
| Deadlines in seconds since genesis | Unix seconds | An export keeps the table, and changes the genesis time. The field overflows in 2106. |
| One hash for the entry, one for the receipt prefix, one per unkeyed receipt | One hash per key, XORed with the chain ID; the transaction's ID XORed with the position | One SHA-256 block per keyed transfer instead of three. A refusal has the transaction's own ID, which clients already look up. |
| `previous` in any replay bucket | The same `valid_until_ms` | One look-up instead of 169, and the entry cannot expire before its successor. |
| One receipt per refused instruction | One per leg | A receipt has one fee asset, and an instruction can have several. |
| All instructions of an atomic transaction get the refusal's code | `other_instruction_refused` | `key_used` would tell a dealer that its unused key had paid. |
| 2,048 legs | 16,384, within the old batch size | Parts are sequential, so 2,048 would allow an estimated 1,400 rows/s. No network message had to grow. |
| Quotas as a governance action | A leg whose receipt is a transfer of 0 | A released client could not read the authority's stream past a new governance action. |

The flag that an account has used a key cannot be in `AccountRecord`. In the table of account controls it would add a second Merkle leaf to every
paying account, and send each of its transfers through the decoding path. It is therefore a permanent entry of the key table.

Assets without an assigned quota share the remainder, so a new asset has keys without a second action of the authority.

**A mistake.** The first version let `max_fees` have 65,535 items. A transaction of weight 1 could then have 655 kB for one fee, while the limits of
blocks and of the mempool count weight. It now has at most one item per leg.

## Cost

`ledger_benchmark --accounts 1000000 --transfers 375000 --blocks 15 --validity-ms 4000 --skip-snapshot`, with `--keyed-legs N`. These are the
medians per block in ms, as ranges of three alternating runs on 4 cores of a machine with a load average near 85 on 32 cores.

| transactions | parsing | execution, wall | execution, CPU | state root, CPU |
|---|--:|--:|--:|--:|
| unkeyed, release 0.3.0 | 74-77 | 107-152 | 190-239 | 90-100 |
| unkeyed | 75-76 | 132-148 | 198-221 | 94-97 |
| keyed, 1 leg, first version | 80-84 | 335-362 | 383-444 | 93-99 |
| keyed, 2 legs, first version | 102-107 | 678-742 | 864-912 | 79-90 |
| keyed, 16,000 legs, first version | 46-48 | 160-180 | 206-224 | 53-60 |

A profile put most of a key's cost in cache misses on the key table's index, and in page faults as the table grows.

| change, measured alone | transactions | wall before | wall after |
|---|---|--:|--:|
| Look up an account's upgrade entry once per block | 1 leg | 370-386 | 282-319 |
| Prefetch the legs, accounts and key of decoded transactions, and free them on the workers | 2 legs | 576-720 | 431-532 |

So a keyed transfer still takes about twice as long to execute as an unkeyed one: 0.8 µs, mostly sequential. The next step is to look keys up in
the parent's table during the parallel preparation. An invoice or a sponsored transfer takes the decoding path, like the two-leg case.

## Tests

A reference model with ordered maps, which reverts by copying itself, must give the same receipts and balances for random transactions. Its first
generator never reached `fee_above_maximum`, because every address had an account after one block. The test now requires each code to occur.
Seed 89 showed that the model lacked one specified rule: within an atomic transaction, earlier short entries count against the limits for long ones.
That lets the ledger keep one count per asset, and matters only at the last entries of a quota.
