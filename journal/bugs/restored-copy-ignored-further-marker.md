# A backup that was restored to a new file ignored its original's marker

- **Found by:** a model tester of the clients.
- **Symptom:** A bridge paid out 1, was backed up, paid out 2, and lost its database. Restored under another name on the same machine, it
  named `--first-sequence 2`, and with that flag paid 2 again. In such a copy of a till, `invoice --cancel` cancelled a paid invoice.
- **Cause:** The markers of other databases refused only a confirmed database that was started without the flag, and a copy is never
  confirmed. `invoice` read those markers too, but only to mark its database as a copy.
- **Fix:** They also refuse a copy, unless its `--first-sequence` reaches them, and every write of `invoice` and `--prune-before`.
- **Cost:** Only a new database, in one run and without `--invoices`, can list old payments on that machine, as the runbook does. After another
  database has ended an invoice, `invoice` is refused until the terminal has been restarted.
- **Wrong guesses:** The first version compared only the next sequence numbers, so a model tester repeated a filled gap, and cancelled an accepted
  invoice. It also knew a copy only at its first write, which `light sync` could be.
- **Tests:** `backup_at_a_new_path_is_refused_below_the_marker_of_its_original`,
  `backup_at_a_new_path_is_refused_if_its_original_has_filled_a_gap_or_ended_an_invoice`.
