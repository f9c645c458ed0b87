# A deposit that was open at an export was minted twice

**Found by.** A model tester of the operator's tools.

**How it showed.** A deposit of 5,000 was minted, and its transfer failed. On the chain that started from the exported state, its rerun said
that it "may have been paid", and advised `--allow-repeat`. With that, the supply rose by 10,000 in all.

**Cause.** The two steps were compared with the old journal separately, but shared one confirmation. The refusal came from the mint.

**Fix.** If the old journal proves the mint and not the transfer, `deposit` never mints. It says so, and the confirmation sends only the
transfer. It still needs that confirmation, because a client cannot prove which block of the old chain the new one continues.

**Cost.** If the export precedes the mint, the issuer runs `issuer mint` first.

**Test.** `deposit_that_is_open_at_an_export_is_minted_once`.

**A model tester of the fix found more.** A mint without a result in the old journal was minted again. It now counts like a proven one.
