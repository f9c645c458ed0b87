# A refused transfer later retries a failed exchange

**Found by.** A model tester who wrote none of the product, during the fixes: due_batch_retries_failed_exchange.

**How it shows.** The order was paid under a new name, and again under the old one.

**Cause.** Any failure after a run that left the batch unpaid counted as that batch's own.

**Fix.** The check for a quote's fee of zero applies there too.

**Cost.** One proof for a failure that the journal has not sent.

**Test.** `unsent_run_does_not_permit_the_retry_of_a_failed_exchange`.
