# A deposit was minted before its fee was refused

**Found by.** A model tester of the fixed clients.

**How it showed.** With a high fee, `issuer deposit` minted, and then failed with "minted and may be paid", although it had signed no
transfer. The supply stayed too high, and the reference stayed bound to that amount.

**Cause.** The two steps are separate batches, and each was checked only before its own signature.

**Fix.** The transfer's checks, except that of the balance, also precede the mint. After a mint, a refused fee or balance is reported as
"not paid".

**Cost.** A deposit reconciles its journal once more.

**Test.** `machine_without_an_asset_list_uses_the_current_assets_and_fees`.
