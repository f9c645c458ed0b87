# Import cycles, and where old formats are converted

## Import cycles

The review of 0.5.0 had found two cycles of more than four files, with a listing that stopped at `crate::Name` and at a parent's re-export. `scripts/check-import-cycles` follows
each name to the file that defines it, and found twelve.

| Crate | Files in its large cycles | What closed them |
|---|--:|---|
| ledger | 22, 8 | an error type in the file of its reader; a snapshot's reader in the file of its writer; a method of `FinalizedState` among the holdings; two helpers in a `mod.rs` |
| types | 16 | limits and `TransactionId` in the files of large types, which the one error type imports for its messages |
| payment-file | 15 | four plain structs in `lib.rs` |
| client | 12 | the transport imported two path formatters from the queries, and its backoff from the selector |
| payer | 10 | five files each defined both a field's type and methods of `Payer` |
| the program | 7 | arguments that all payers share, in the file of one command |
| storage; node; devnet | 7; 6, 6; 7, 5 | plain types and helpers in a `mod.rs`, or an `impl` in the wrong file |

Each was broken by moving items to a leaf file, with no change of logic or of a public path. The largest cycle now has four files. The number of cycles rose from 66 to 76, because a large
one falls into several small ones: mostly a type and the files that add methods to it.

The script reads text. It does not see a call of a method whose `impl` is in another file, so the files of one large type still depend on each other more than it shows.
Its first version took a private `use` for a re-export, and reported 5 files for types. A parser would not have prevented that: the error was in the name resolution.

## Conversions

The plan was one crate, `tilbury-migrations`, with frozen copies of the old structs, which imports no live code, and one call per program under its lock. **It was not built.** We read all
conversions for what they would need to copy.

| Conversion | What it needs | One call before anything opens? |
|---|---|---|
| snapshot of format 1 | the whole ledger, to load and verify the state and to write its chunks | No. It needs the loaded state. |
| signer file of version 1 | `SignerState`, the genesis and the trusted block | No. It must follow the checks that can refuse the start, or the earlier release could not run again. |
| configuration | nothing | No. It names the directory that is then locked. |
| state record of version 1 | `Quorum` and `Claim` | No. It is one record inside an append-only log. |
| receipts | the store's segments and its lengths file | Yes, and it already was. |
| terminal and bridge databases | the tables, the ranges and the ownership | Yes: `tilbury upgrade`. Commands that only read convert a copy in memory, so that they never write. |
| the payer's journals and transaction files | key derivation and the order engine | No. They are read, and never converted. |

Only the configuration's five lines and the consumer's SQL could move without a copy. A crate for those two would split the consumer's conversion from the half that needs live code. A crate
above the others would need their private functions to be public, and the node could not call it.

So each crate has one `migrations` module, and [one table](../docs/specification/storage.md#conversions) lists the entry points. The node's three modules became one, and so did the gateway's two.
`BaseRound` moved from the consensus crate's module into its engine, because it is a rule of the protocol. Live code still imports these modules: the node in three files, and every other
crate in one. The goal that it imports none is not met.
