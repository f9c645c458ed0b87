# `issuer deposit` called a paid deposit unpaid

**Found by.** A model tester of the payer.

**How it showed.** After SIGINT it said "minted but not paid", and the depositor had the funds.

**Cause.** That context was added to every error of the transfer.

**Fix.** Only a proven failure gives it. Any other error says "may be paid".

**Test.** `machine_without_an_asset_list_uses_the_current_assets_and_fees`.
