# Evidence from clients was queued without a limit

**Found by:** a model tester of the ledger.

**How it showed:** Invalid evidence from one client raised the memory by 2.2 GB in 28 s, and delayed a transfer by 14 s.

**Cause:** Each request started a job, which outlived the connection and its memory reservation. The length of the signer list was
checked only in that job.

**Fix:** One such job runs at a time, 32 wait, and the rest get `overloaded`. The handler refuses a signer list above 512 keys.

**Cost:** During such a flood, valid evidence must be retried.

**Test:** `evidence_of_clients_has_one_job_and_a_bounded_queue`, and `bad_body_is_refused_and_submits_nothing`.
