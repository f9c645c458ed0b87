# A revoked token ended the rollback check

- **Found by:** a model tester (`revoked_token_ends_rollback_check`).
- **Symptom:** A rolled-back bridge paid again while one URL answered 401, and the others 503, or after 2 s.
- **Cause:** Every permanent refusal counted as a gateway without a store of positions.
- **Fix:** `unauthorized` and `forbidden` are no answers. A check without any reply waits 5 s instead of 1.5 s for slower gateways.
- **Rejected:** Ignoring the 404 of release 0.4.0 as well. One stopped gateway would then block every start during a rolling upgrade.
- **Cost:** With gateways of 0.4.0 and a silent one, a start takes 5 s.
- **Test:** `refused_token_does_not_end_the_check`.
