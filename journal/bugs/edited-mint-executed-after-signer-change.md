# A named mint executed again with another amount and signer

**Found by.** A model tester of the operator's tools.

**How it showed.** The key file minted 5,000 as `reserve-1`. After `set-signers`, that batch minted another 5,500.

**Cause.** A signer that cannot test the key file's salts compared only transfers for edits.

**Fix.** On the same machine, it [adopts the batch from the key file's journal](token-ignored-linked-journal-for-paid-rows.md). Elsewhere, a named
mint or burn stops at such a receipt of the same kind and asset. Deposits and redemptions have their own comparisons.

**Cost.** One `--allow-repeat` for the first named mint, and one for the first named burn, without the key file's journal.

**Test.** `token_stops_once_at_a_mint_or_burn_of_the_key_file_with_another_amount`.
