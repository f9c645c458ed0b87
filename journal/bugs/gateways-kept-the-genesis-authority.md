# Gateways kept the genesis authority for checkpoints

**Found by:** the project's own records.

**How it showed:** After a hand-over, a leaked key could still publish checkpoint files, and the new authority's were refused.

**Cause:** The list of operators was built once from the genesis document.

**Fix:** It is the current authority and `checkpoint_operators`. The stored file of a former operator is no longer served. A
stored file that conflicts with the gateway's own headers can also be replaced by a lower one, and an upload no longer holds its
buffer while it waits for the disk. A client that trusts the old key still accepts its files from a faulty gateway, because an
expired client can verify no revocation.

**Cost:** After a hand-over without a leak, the old address must be listed for as long as clients use it.

**Test:** `hand_over_of_the_authority_passes_the_right_to_publish` and `lower_checkpoint_replaces_one_of_another_fork`.
