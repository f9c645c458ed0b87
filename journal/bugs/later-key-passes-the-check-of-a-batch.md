# `transaction sign --batch` accepts a key that no cancellation uses

**Found by.** A review of the payer, as a known issue with an expected failure.

**How it shows.** A joined file with key 40 of the signer's batch passed, and `batch cancel`, which uses key 0, did not revoke it.

**Cause.** The check accepted any of the batch's first 64 keys, and ignored `previous`.

**Fix.** The first transaction must have the key `--key-index`, by default 0, and each later one must name the one before it as `previous`.

**Cost.** The signer of a batch with executed parts passes `--key-index`, which an offline machine cannot know.

**Test.** `file_is_revocable_only_if_it_continues_the_expected_key`.

**npm, C and the relayer.** They sign no files.
