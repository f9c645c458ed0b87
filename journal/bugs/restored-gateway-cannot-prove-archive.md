# A restored gateway could not prove its intact archive

**Found by.** A model tester of this round: `restored_gateway_cannot_prove_archive.py`.

**How it showed.** After the loss of the only gateway's disk, every archived receipt older than 21 days was `pruned` for good.

**Cause.** Proofs need headers, only peers supplied them, and validators prune theirs. The archive's `.headers` objects were read only by `replay`.

**Fix.** `archive/header_import.rs` fills a gap of the history from them. A pass upwards computes the history tree's peaks, and a pass downwards
verifies each page against its stored child.

**Cost.** Each header object is read twice. A gap that the archive covers only partly cannot be filled, because the peaks below it are unknown.

**Test.** `oldest_receipt_is_proven_by_a_new_edge_and_after_each_repair`.
