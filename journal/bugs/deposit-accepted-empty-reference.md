# `issuer deposit` accepted an empty reference

**Found by.** A model tester of issuers and governance, as a lead from reading the code.

**How it showed.** With a script's variable unset, every later equal deposit would be reported as done by the first.

**Cause.** The reference names the batch, and was not checked.

**Fix.** An empty reference is refused.

**Test.** `machine_without_an_asset_list_uses_the_current_assets_and_fees`.
