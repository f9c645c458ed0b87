# The cached asset list of an abandoned fork priced an invoice in another asset

- **Found by:** a model tester of the terminal.
- **Symptom:** The abandoned fork added GOLD. The continuing chain gave that index to TIN. After the recovery, 500 TIN released a new invoice of 500 GOLD.
- **Cause:** "An asset's code never changes" holds only within one chain, and both sides of a fork share a chain ID and its cache.
- **Fix:** `light import-checkpoint` on a frozen state deletes the cache. A proof that contradicts the cache replaces it, even if it lists fewer assets.
- **Cost:** After a recovery, `invoice` knows an added asset only once a command has proven the list. Another user's cache, and a file for `--assets`, are
  renewed with `governance`.
- **Tests:** `bridge_that_paid_on_an_abandoned_chain_resumes_and_skips_no_later_payment`, `shorter_proof_replaces_only_a_list_that_it_contradicts`.
