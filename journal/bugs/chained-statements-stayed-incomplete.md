# Statements that were chained with `--until` stayed incomplete

**Found by.** A model tester of statements.

**How it showed.** An idle lane had one old pruned payment. Every statement of a chain with `--until` exited with 3, and had no balances. With 0.2.0,
only the first did.

**Cause.** A statement that ends before its proof tells the next one how many receipts precede its end. It counted only those that it had read,
so it never counted the pruned one, although its own earlier proof did.

**Fix.** The earlier proof's counters date their receipts. They raise the counters of any end after that proof, bound the time of a missing range,
and replace the previous end if the period starts after the proof.

**Cost.** None. The second statement is still incomplete, and rightly: its period starts before the first proof, so nothing shows that the pruned
payment precedes it.

**Test.** `chained_statement_passes_on_the_pruned_receipts_that_its_earlier_proof_counts`.
