# A `--journal` was hidden from other signers

- **Found by:** a model tester of the clients, for the key file. The mirror case was found while fixing it.
- **Symptom:** A run with `--journal` ended without a result, and the other kind of signer on the same machine paid the same row again.
- **Cause:** An account had one link in `key-journals/`, and after a first fix two. Each further `--journal` replaced one. The
  `--journal` of a token or an offline file had none.
- **Fix:** Every journal has a link of its own, named by a hash of its path. No link is ever replaced. They are listed at each
  comparison, so a run also sees a journal that was created after its start.
- **Cost:** A run opens each existing journal of the other kind of signer, one at a time, for every comparison.
- **Tests:** `offline_signer_reads_the_explicit_journal_of_a_key_file`, `offline_signer_reads_an_earlier_explicit_journal`,
  `key_file_reads_the_explicit_journal_of_an_offline_signer`.
