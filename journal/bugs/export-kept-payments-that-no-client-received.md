# `genesis export` kept payments that no terminal received

**Found by.** A model tester of the operator's tools.

**How it showed.** After the loss of 2 of 4 validators, the new balances held 81 payments. The terminal had 66, and no command
listed the other 15.

**Cause.** The [fix for dropped committed blocks](genesis-export-drops-committed-block.md) exports blocks that the old chain never
finalizes, and the new chain has no receipts of the old one.

**Fix.** The export writes the receipts of those blocks to a file beside the state, and warns. Their sequence numbers tell each
recipient which ones it lacks.

**Cost.** Recipients settle up to three blocks of payments by hand. No proof can exist for a client that accepts only final
blocks.

**Test.** `export_lists_the_payments_that_are_not_final`.

**Wrong guesses.** The earlier fix recorded no cost. It considered only the clients that had acted on a commit certificate.
