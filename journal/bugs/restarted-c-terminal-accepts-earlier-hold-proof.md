# A restarted C terminal reported an ended hold as placed

- **Found by:** A model, by reading the fix of [the same bug without a restart](npm-and-c-report-ended-hold-as-placed.md).
- **Symptom:** Within 8 s of a capture, a restarted client got `placed` from a lagging gateway's proof.
- **Cause:** `tilbury_verify_hold` knew no start time. npm and Rust had one.
- **Fix:** The client keeps the lowest `now_ms` of its verifications, and the block of its stored state. A placement needs a later block than both.
- **Cost:** If a process's first verification is a hold's receipt, the next state proof decides instead, about 2 s later, plus the lead of a fast clock.
- **Test:** `restarted_terminal_accepts_no_hold_proof_from_before_its_start`, which was an expected failure.
