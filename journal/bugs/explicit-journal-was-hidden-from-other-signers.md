# A key file's `--journal` was hidden from other signers

- **Found by:** a model tester of the clients.
- **Symptom:** A run with `--journal` ended without a result, and an offline signer on the same machine paid the same row again.
- **Cause:** An account had one link in `key-journals/`. To keep the default journal visible, an explicit one no longer replaced it.
- **Fix:** The latest explicit journal has a second link, in `key-journals/explicit/`. Other signers read both.
- **Cost:** They open one more journal.
- **Open:** A run with yet another `--journal` replaces that link.
- **Tests:** `offline_signer_reads_the_explicit_journal_of_a_key_file`, `known_issue_offline_signer_reads_an_earlier_explicit_journal`.
