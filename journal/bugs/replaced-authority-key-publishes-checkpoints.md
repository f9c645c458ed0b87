# The authority's replaced key still publishes checkpoints (open)

- **Found by:** the project's own records.
- **Symptom:** After the authority has replaced its key with `set-signers`, a gateway still accepts a checkpoint file that the old
  key signed.
- **Cause:** `CheckpointStore::check_operator` compares the signer with the authority's address, which is the old key. It does not
  read the account's signers.
- **Fix:** None yet. A [hand-over](gateways-kept-the-genesis-authority.md) changes the address, and ends the old key's right.
- **Test:** `known_issue_replaced_key_of_the_authority_publishes_checkpoints`.
