# A named mint executed again with another amount and signer

**Found by.** A model tester of the operator's tools.

**How it showed.** The key file minted 5,000 as `reserve-1`. After `set-signers`, that batch minted another 5,500.

**Cause.** A signer that cannot test the key file's salts compared only transfers for edits.

**Fix.** On the same machine, it [adopts the batch from the key file's journal](token-ignored-linked-journal-for-paid-rows.md).

**Still open.** On another machine, nothing tells that receipt from any other mint. We built a stop at every foreign mint or burn of the asset, and
undid it: a model tester showed that it refuses every offline mint that another machine submits.

**Test.** `known_issue_edited_mint_executes_without_the_journal_of_the_key_file`, whose first assertion is the fixed case.
