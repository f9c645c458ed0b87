# The losses and wrong answers that 0.5.0 knew of

0.5.0 listed 15 known issues that lose data, leak or answer wrongly, and that neither redesign of the clients removes. A recorded history found one more.
Earlier attempts are in [validator-limits.md](validator-limits.md) and [bugs/](bugs). None of these fixes is on a transfer's path, so their cost at
100,000 transfers/s is given by the code, and was not timed.

## Fixed

| issue | cause | fix | options that lost | cost |
|---|---|---|---|---|
| A bridge paid twice after an interrupted recovery | `--first-sequence` cleared the mark of the rollback at the start, but the skip waited for a proof | The mark is cleared in the transaction that commits the skip | | none |
| `missing_block_index` | The index was treated as primary data | It is written again from its segment, if the replay ends in exactly the state with which the next segment starts | Rebuilding without that comparison would index an older copy of the segment as complete | one read of that segment |
| `blocks_of_an_incomplete_segment` | The archive's only unit was 64 blocks | Blocks beside a gap are single objects, which `replay` reads. The same mistake also lost the blocks *after* a snapshot, which no issue had listed | Keeping the local copy of the log: it stays on the gateway's disk for ever, and `replay` cannot read it | at most 126 uploads per snapshot sync, and one `HEAD` per round while the log starts at that snapshot |
| `archive_with_a_gap` | Headers were archived only with their receipts, and the history tree needs every ancestor | A third series with only markers covers the headers of segments that lack receipts. It reuses the catalog, its merges and the upload loop | Finding the uploaded headers by a binary search without markers: an interrupted upload of receipts leaves headers above a hole | none without a gap on the uploader's disk; else about ten listings per round |
| `damaged_receipt_file` | No state recorded a failed read | `/ready` fails until the file is repaired or pruned. Connected clients are still served | Reporting the file's heights as missing would let the archive answer. But pruning would then delete the file's intact receipts before they are archived | A load balancer with one gateway stops sending to it |
| `isolated_node_reports` | One flag meant both "serves proofs" and "has the latest block" | The API's `is_caught_up` needs the statuses of a third of the stake, or a final block within 12 slots. `is_isolated` says that proofs are still served. P4's checks still use the node's stricter internal claim | Clearing the internal flag would stop the proofs of final payments in an outage of all validators. The first attempt needed a signing quorum, and failed the test of `signer recover`: fenced seats report their heights too | An edge of 0.5.0 serves nothing while its gateways are isolated |
| `mesh_is_open` | The default followed the other validators, and nobody had to be first | A validator's mesh is closed by default, except on a test network. The rule that followed the others, and its marker file, are deleted | Refusing to start without the key would reveal a missed upgrade step sooner, but a stored configuration must keep opening | An operator without the key must list its gateways |
| `is_exported_as_an_original` | The export treated a missing `origin` file as an original | It uses the rule of `node --trust-block`: stored blocks without that file are unproven | Refusing the export: a failing machine may not start again | A quorum that moves straight from 0.4.0 needs `--trust-block` |
| `c_library_of_the_release_profile` | Cargo sets the panic strategy per profile | A build that aborts refuses every call, and names the right profile | A compile error fails the workspace's release build. Unwinding in that profile would let a node continue after a panic | a constant condition |
| `lost_signer_file_forgets` | A seat without its file waited at most half a term for a forgotten lease, which can last 12 s | It waits 12 s on every chain that is no test network | Limiting the leases to half a term: a chain with short terms then stops signing under long round trips, and `overload_only_slows_finality` failed. The full wait on test networks too [had failed](bugs/lost-signer-file-forgets-an-extended-lease.md). A ceremony that refuses short terms leaves existing chains exposed | none with the default term |
| `replaced_index` | A denial named archived heights as searched, on the word of an index that no header protects | It names only the heights on the gateway's disk, as that of a key always did. The archive is still searched, and can only find | [Hashes or signatures of the shards](bugs/replaced-index-hides-a-receipt.md) need a new layout, and do not protect a new gateway. This option had lost while payers decided from denials | A payer of 0.5.0 cannot conclude `never_executed` for heights that are only archived |

The redesign of the consumers has since deleted the mechanism of the first row.

## Reduced

**`slash_a_signer_of_the_checkpoint`.** In protocol version 6, the nodes' policy is a rule of the ledger: a false checkpoint slashes only signers that can be a retired
quorum. So a dishonest proposer gains nothing. What remains is `slash_retired_signers`: honest validators sign a fork, over a third of the set retires, and someone posts
that checkpoint. A retired quorum that forges a checkpoint produces the same bytes and the same state, and must be slashed, because light clients rely on that deterrent.

**`skips_the_blocks_of_a_silent_holder`.** A paused and a lost holder give the same inputs, so the gateway must still load the snapshot. It now keeps its earlier state, and
[executes the skipped blocks on a second ledger](skipped-history.md#a-second-ledger) once a holder returns. What remains is a gateway without an earlier state, or without the memory for that ledger.
Its test is unchanged, because it shows the skip itself.

## Still open

**`damaged_segment_destroys_both`: the copy was measured, and lost.** `national-surge --accounts 500000` ran 12 s at 250,000/s on four seats, alternating, on a quiet machine with one disk of 1.3 GB/s.

| ms | with the link | with a copy |
|---|--:|--:|
| proposed to justified, median | 253; 243; 243 | 252; 258; 256 |
| justified to final, median | 678; 671; 677 | 690; 694; 694 |
| submit to verified, p99 | 2,299; 2,107; 2,088 | 2,269; 2,200; 2,173 |

So the copy costs about 27 ms on that disk. A block has 28 MB then, so it would cost 110 on a disk of 250 MB/s (calculated), out of a budget of 400. What it would protect is no confirmed data: a final block
is on the disks of a quorum. The block in question is not final, and its loss matters only if no other node has stored it. The effect is then a halt, and the row has moved to that section.
Writing batches when they are announced would take both writes off the path.

**`renewal_extends_a_handover` has two executions with equal inputs.** In one, delegate A hands over to B for 90 days with 0.4.0 while it has one day left, and is renewed. In the other, A is renewed first, and then hands over
until the same slot. Ed25519 is deterministic, so both give the same file, and the second must be accepted. The operator sees the same request for a renewal in both. A new form of signature would separate them, but terminals of 0.5.0 must keep verifying.
Refusing every renewal needs a record that the operator's offline machine does not have for earlier delegations. Nothing was built.

A model that wrote none of these fixes read them, and found the replaced tests as strict. No test covers the threshold of a third in `has_claims_of_third`.

## Replaced tests

| test | replacement | why |
|---|---|---|
| the `.index` case of `log_starts_after_a_lost_file_and_deletes_no_earlier_one` | the same with a damaged segment | an intact segment is now indexed again |
| `lost_block_index_above_every_snapshot_stops_the_node` | the same with a lost segment, and then a lost index that is rebuilt | the same |
| `known_issue_isolated_node_reports...`, on the consensus engine | `isolated_gateway_is_not_caught_up_and_still_proves_its_payments`, on real processes | the fix is in what the node reports |
| `known_issue_c_library_of_the_release_profile_aborts`, which read `Cargo.toml` | `aborting_build.c`, against the built library | the profile still aborts |
| `known_issue_lost_signer_file_forgets...` | the same, on a chain that is no test network | a test network keeps the short wait |
| `known_issue_replaced_index_hides_a_receipt` | the same accident, which shows the miss, and `denial_names_no_height_that_only_the_archive_has` | the fix is in what the gateway claims |

The tests of `archive_with_a_gap`, `damaged_receipt_file` and `incomplete_segment` also changed with their fixes, and the first now waits 60 s instead of 5. A tester who wrote none of this read all nine, and found them as strict.
It also tried to refute the arguments for `renewal_extends_a_handover` and `slash_retired_signers`, and could not.
