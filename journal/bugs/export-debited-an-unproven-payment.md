# `genesis export` included a payment that no chain proves, and exited with 0

**Found by** a model tester who wrote none of the product: `limits/export_debits_payment_that_no_chain_proves`.

**How it showed.** The validators were lost between a block's decision and its finality. The new chain had debited the payer, and no bridge paid out.

**Cause.** The export includes decided blocks, because a client can hold their commit certificates. It only warned about their receipts.

**Fix.** It writes the list, and exports nothing without `--allow-unfinalized` if the list has a payment. It also refuses an `--output` that is the
node's own `allocations_file`.

**Cost.** One more option in that situation. The recipients still settle by hand.

**Test.** `export_stops_at_a_payment_that_is_not_final_and_replaces_no_allocations_file`.

**Wrong guesses and rejected options.** Leaving those blocks out would undo payments for which a terminal with the commit rule has released goods.
Replaying them on the new chain would pay such a terminal twice. Only the recipient knows which rule it used.
