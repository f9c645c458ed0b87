# A lagging gateway backdated a payment, so a waiting batch repeated it

**Found by.** A model reviewer in the payer's model, and independently a model tester on a cluster, with an account proof that was 3.5 s old.

**How it showed.** An account paid something, and a file was then refused. One of its rows was paid singly through a gateway that did not have the
first payment yet. The file's rerun paid that row again.

**Cause.** Payments are ordered by the lowest sequence number that their receipts can have. That came from the gateway alone, so the single payment
seemed to precede the refusal, like last month's.

**Fix.** A new attempt's number also skips the consecutive receipts that the journal holds. Those are read before the run looks for its own
receipts, so none of them can be the new attempt's.

**Cost.** Two queries of the journal per comparison with the chain.

**Test.** `waiting_batch_repeats_no_single_payment_through_a_lagging_gateway`.
