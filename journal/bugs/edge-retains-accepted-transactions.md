# An edge kept every copy of a resubmitted payroll

**Found by.** Model testers who wrote none of the product: `gateways/edge_retains_accepted_transactions`.

**How it showed.** One client's repeats took 2.9 GiB in a stall.

**Cause.** Each request started a task with the decoded transaction, outside every limit.

**Fix.** They are encoded, deduplicated by ID and budgeted: 90 MiB after 887 repeats. A repetition that reaches no gateway is retried for 30 s, also
at the first gateway; a tester had seen 50 transactions lost when both restarted.

**Cost.** A fourth pool. Beyond it, only the payer repeats a transaction.

**Test.** `edge_retains_and_repeats_one_copy_of_a_resubmitted_transaction`.
