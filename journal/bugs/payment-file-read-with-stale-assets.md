# A file titled "(EUR)" was paid in USD

**Found by.** A model tester of the payer.

**How it showed.** On a machine that had not stored the asset list since EUR was added, the checks of titles and descriptive
columns passed.

**Cause.** The list was refreshed only if parsing failed, and these checks fail only with the complete list.

**Fix.** A file is read after a refresh. The refresh may fail, because a dry run and a paid rerun need no gateway, so the payer
also refuses to sign if the proven state has an asset that the parser lacked. Common currency codes count even if the chain has no
such asset.

**Cost.** A file waits for one more final block.

**Test.** `machine_without_an_asset_list_uses_the_current_assets_and_fees`.
