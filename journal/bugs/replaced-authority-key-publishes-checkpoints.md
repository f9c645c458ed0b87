# The authority's replaced key still published checkpoints

- **Found by:** the project's own records.
- **Symptom:** After the authority had replaced its key with `set-signers`, a gateway still accepted and served checkpoint files of
  the old key.
- **Cause:** `CheckpointStore::check_operator` compared the signer with the authority's address, which is the old key. The fix for a
  [hand-over](gateways-kept-the-genesis-authority.md) had missed this second way to replace a key.
- **Fix:** The operators are the authority's current signers. One key of several may publish although it cannot govern alone: a
  file has one signature and is served under that key's address, so it reaches only clients that have chosen to trust that key.
- **Cost:** An authority that drops its original key without a leak must list it in `checkpoint_operators` while clients pin it.
- **Test:** `signers_of_the_authority_publish_in_place_of_its_replaced_key`.
