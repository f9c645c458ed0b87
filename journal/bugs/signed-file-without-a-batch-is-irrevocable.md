# A signed file without `--batch` cannot be revoked

**Found by.** A model's review of the documented limits, as L15.

**How it shows.** Only a change of the account's signers kept such a file from executing, for up to seven days.

**Cause.** Its transactions had no key that a cancellation could use.

**Fix.** From protocol version 4 on, they have an `unless_key` whose name is derived from their salt. `inspect` prints that name for `batch cancel`, and
`submit` reports the revocation. Of a joined transaction, only the first account's key remains.

**Rejected.** A random `--batch`. Every such file would then read the account's whole history, stop at pruned receipts, and need key quota, also an urgent
freeze.

**Cost.** Release 0.4.0 can sign such a file, but not submit it.

**Test.** `cancellation_revokes_a_signed_file_without_a_batch`, `signed_file_without_a_batch_is_revoked_by_the_name_that_it_shows`.

**npm, C and the relayer.** They sign no files.
