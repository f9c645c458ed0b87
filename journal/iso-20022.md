# ISO 20022

## Problem

No bank's core system could talk to Tilbury. `transfer --file` refused a valid pain.001, and a statement converted directly failed the schema of camt.053: an address has 62 characters where 34 fit, and
a receipt ID 64 where 35 fit.

## Decision

`tilbury-iso20022` translates between XML and the types of `tilbury-bank`, without I/O, and `tilbury-iso20022-service` has the three routes. They add no state and no rule of paying once. A message and a JSON request
with one UETR are one payment.

## The UETR table

A UETR has no time, so it cannot be the ledger's ID without costing a permanent key. The flow's table of sent payments maps it to a UUIDv7 and to its content, under a unique constraint, and
[the manual](../docs/send/banks.md#the-database) says what a restore means. The plan was a second mode without a database, in which the UETR is a permanent name. It was not built. The flow needs the database
anyway, for the receiver's acceptances and for the sender's first decision, without which one replica could report a rejection while another pays. At 1,000 payments/s, names would also fill an asset's quota of 25
million in seven hours.

`MsgId`, `CreDtTm`, the settlement date and the other elements that describe a transmission are no content. Everything else is, so a changed ultimate debtor is a `conflict`.

## What RJCT means

A bank that reads `RJCT` gives the money back to its customer. Schemes answer an altered duplicate with `RJCT` and `AM05`, but here that would say "not paid" of a UETR that is paid. An unknown BIC is no proof
either, because the same message pays once the directory lists it. So only a stored, final outcome is `RJCT`. An error that a retry can remove is `PDNG`, any other has no `TxSts`, and neither has HTTP status 200.

A message is validated as a whole before anything is sent, so a cut or edited file pays no part. Two transactions with one UETR are refused, because both would be reported as settled. A future settlement date is refused, because
nothing here waits. The first rule accepted any date that had begun anywhere, and so paid tomorrow's payments from 10:00 UTC on. The date now counts in the time zone of `CreDtTm`. The report is sent after nine tenths of the service's timeout, so that one silent receiver hides no other outcome.

## Elements without a field

A pacs.008 has hundreds of optional elements, and `Payment` has about 30 fields.

| option | why |
|---|---|
| Ignore the rest | It drops the ultimate debtor, which the receiver must screen, and the structured remittance text that the creditor needs. |
| Refuse the rest | Nearly every real message has some. |
| Forward the transaction's XML | The receiver could not trust it to match the fields, or to be valid, and its hook would need a parser. |
| **Forward each unread text with its path** | The tree records what was read, so nothing is lost, and a new version of the schema needs no code. The receiver's pacs.008 has them as supplementary data, and not at their original paths. |

## The XML library

| option | why |
|---|---|
| **`quick-xml`**, with a small tree of our own | The workspace has it already. It reads events, so the limits of depth and count apply before memory is used, and it resolves no entity by itself. It also accepts a header and a document without a common root. |
| `roxmltree` | It would be a second library, which only reads, and it accepts one root. Its `text()` returns only the first text node, so `1<!-- -->00` would be 1. |
| Generated types with `serde` | They fix one version of each message, and drop or refuse unknown elements. |
| Validation against the schemas at run time | It needs libxml2, and refuses files that are unambiguous, such as an IBAN with spaces. |

## The statement

It uses the proofs of `tilbury statement`, and is refused unless its entries lead from the opening to the closing balance. A UETR appears on a credit only if the flow has matched it, because anyone can write one into a
reference. Fees are one entry, which halves the size. The balances precede the entries in the schema, so all entries are in memory, and at most 100,000.

That suits a day of a small bank, and 100 s of one at 1,000 payments/s. It also reads every receipt from its start to the present, because balances are derived backwards from a current proof. A large bank needs stored
account proofs at the ends of its periods, and pages. Neither is built.

## Schemas

`pactus-mcp` 1.1.0 has the full pacs.008.001.08, pacs.002.001.10 and camt.053.001.08, and its pacs.008 equals that of `pacs008` 0.0.15. None of the 15 packages that were opened has a full pacs.004: those of `pacs008` and
`camt053` have 5 and 6 KB. So the check takes the types that pacs.004.001.09 shares with the two published files, and derives its 9 own types from the models of `pyiso20022`. Their elements, order, cardinalities and facets were
compared by reading with the copy of the published file in that library's repository, and are equal. Replace the construction with the file once a package has it.

`pyiso20022` writes every message of the check, with prefixes, a byte order mark and a header. A message of `pacs008` 0.0.15, in that library's envelope, was accepted once by hand. It is not in the check, because that library installs
`pyarrow` and a web framework. A misplaced element in a pacs.002, a misspelled one in a pacs.004 and a statement without its fees each fail the check.

## Speed

These are from a test build, with the chain, the database, five other services and their Python hooks on the same 4 cores of a busy machine, and slots of 750 ms.

| request | time |
|---|--:|
| a pacs.008 with 1 transaction, until `ACSC` | 1.46, 1.46, 1.49 s |
| with 100 | 1.49, 1.43 s |
| with 1,000, which is 1.55 MB | 3.33, 2.52, 2.58 s |
| the sender's statement with 53,206 entries, 45 MB | 3.8 s |
| the receiver's, with both parties of each, 104 MB | 14.4, 11.9 s; the service peaked at 393 MB |

The receiver's statement looks each credit up in the database, 1,000 at a time and in order, so that the first of two equal transfers is the credit. How much of the difference that is was not measured.

A payment and an exchange that were sent to the other replica 740 s later, after their keys had expired and with a new `CreDtTm`, got the same receipts and paid nothing. That was run once by hand. The check
repeats its messages at once.
