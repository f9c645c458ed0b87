# `issuer redeem` panicked for an asset that was added after genesis

**Found by.** A model tester of the payer.

**How it showed.** SIGABRT on a machine without a stored asset list.

**Cause.** The balance check indexed the caller's list.

**Fix.** The payer takes assets and fees from a governance proof, and an unknown asset is an error. The retry of commands with
refreshed fees is gone.

**Cost.** One more request before a run signs.

**Test.** `machine_without_an_asset_list_uses_the_current_assets_and_fees`.
