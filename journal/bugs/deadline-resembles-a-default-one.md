# A final failure is retried if its deadline resembles a default one

**Found by.** A review of the payer, as a known issue with an expected failure.

**How it shows.** An order failed under a deadline just beyond seven days ahead, and `transfer` without `--deadline` retried it.

**Cause.** Finality is read from the receipt, which then equals one with a default deadline in every field.

**Fix.** The journal records each caller's deadline. It stays open for other machines, and for orders of the service and npm, where only the receipt exists.

**Rejected.** A confirmation for every failure of another journal ends retries from any machine. A residue that marks default deadlines leaves one case in 59,
and misjudges those of 0.4.0. Waiting until the deadline is under seven days ahead delays valid orders by five minutes.

**Cost.** One table.

**Test.** `journal_keeps_a_failure_final_whose_deadline_resembles_a_default_one`.

**npm, C and the relayer.** They retry no failure.
