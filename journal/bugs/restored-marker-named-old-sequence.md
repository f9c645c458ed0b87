# A restored marker named an old `--first-sequence`

- **Found by:** a model tester of the clients.
- **Symptom:** A backup copied a busy bridge's database, and one payout later its marker. The machine was lost three payouts after
  that. On a new machine, the error said "pass --first-sequence 3", and with it the bridge paid #3 to #5 again.
- **Cause:** Any marker that was ahead counted as the lane's true position, although the code knew that this one was a copy, and
  already distrusted its gaps.
- **Fix:** The error names a number only for a marker in its original place, from a confirmed database, that no other database on
  the machine has passed. Otherwise it gives a lower bound, and asks for the operator's own records.
- **Cost:** A marker of 0.2.0 has no location, so it gives only the lower bound too.
- **Test:** `only_an_original_marker_names_the_first_sequence`. The model's operator had always used its own records in this case,
  so the model could not see that the message said otherwise.
