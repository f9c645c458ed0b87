# The first gateway alone chose a new client's checkpoint

- **Found by:** a model's review of the documented limits.
- **Symptom:** With a leaked operator key, one dishonest gateway gave a new or expired client any chain, although the client's honest gateway served a true
  file.
- **Cause:** `QueryClient::import_checkpoint` adopted the first file with a valid signature.
- **Fix:** It downloads every gateway's file, and adopts the highest only if a client that starts from each other one verifies that block.
- **Rejected:** Requiring every gateway to prove the block lets one dishonest gateway without any key block all new clients. A rival file needs the key.
- **Cost:** A first start waits up to one response timeout for a silent spare gateway, and fails if no gateway retains the handoffs since the oldest unexpired
  file.
- **Limit:** It does not help if no honest gateway serves a file of that key. The C library imports only what its caller passes.
- **Tests:** `adopts_the_highest_checkpoint_only_if_it_follows_from_the_others`.
