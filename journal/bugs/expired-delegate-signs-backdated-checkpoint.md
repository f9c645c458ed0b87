# An expired checkpoint delegate misled clients for 14 more days

- **Found by:** The audit of the documented limits (L35).
- **Symptom:** A new or expired client imported a false file of a key whose delegation had ended.
- **Cause:** The expiry was compared only with the header's slot, which the signer chooses.
- **Fix:** `import_checkpoint`, which npm and C also call, compares it with the clock. A node's `sync.checkpoint_file` is its operator's own choice, and is unchanged.
- **Cost:** If the operator lets a delegation lapse, new clients cannot start from that moment, instead of 14 days later. So `create-checkpoint` warns during the
  last trusting period.
- **No revocation:** Only a client without a usable state imports a file, so a revocation could reach it only from a gateway. An honest gateway already
  makes it refuse a false file, by serving a true one. Without an honest gateway, the client gets the same answers with and without a revocation. That is the
  known issue `false_checkpoint_of_a_leaked_key`.
- **Test:** `refuses_a_backdated_file_once_its_delegation_has_expired`, which failed before.
