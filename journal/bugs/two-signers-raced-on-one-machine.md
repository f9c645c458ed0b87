# Two signers that started together on one machine both paid

**Found by.** A review of the payer's code.

**How it showed.** In the payer's model, a token paid a row while the key file's run of that batch was suspended. The key file then paid it too,
although each reads the other's journal.

**Cause.** The other journal was read only before the signatures, and only its attempts without a fate counted. So a run missed an attempt
that was committed after that read, and one that had paid after the receipts which its own gateway had shown.

**Fix.** A run reads the other journals again after its commit, and before it sends. Of two runs, at least one then sees the other. An
attempt also counts if its receipt is later than the run's own history.

**Cost.** Both runs can stop. A rerun waits until the unsent transfers have expired.

**Test.** `key_file_stops_if_a_token_pays_its_row_during_any_pause`.
