# A staking batch executed again with another amount

**Found by.** A model tester of the payer.

**How it showed.** Without the journal, `staking bond --amount 20 --batch b1` executed after `--amount 10`.

**Cause.** A staking receipt has no action, and an ID can be recomputed only for a known amount.

**Fix.** A named `bond` or `unbond` stops at any successful staking receipt that it cannot attribute.

**Cost.** With a new journal, such a command needs `--allow-repeat`. It still executes once per name and amount.

**Test.** `machine_without_an_asset_list_uses_the_current_assets_and_fees`.
