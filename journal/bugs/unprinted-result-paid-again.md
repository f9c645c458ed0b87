# A payment whose result was not printed was paid again

**Found by.** A model tester of the payer.

**How it showed.** With standard output on a full disk, `transfer` exited with 1, and its rerun paid again.

**Cause.** The run marked the batch as reported before the command printed anything.

**Fix.** Commands call `Payer::mark_reported` after the result, the result file and `--proof` are written. The batch's lock is
held until then: otherwise a concurrent equal payment would continue the finished batch, and be dropped. SDK callers are still
marked on return.

**Cost.** After a kill between the print and the mark, the next equal payment reports the earlier one instead of paying.

**Test.** `payment_whose_result_was_not_printed_is_continued`; the model's fault `is_output_lost`.
