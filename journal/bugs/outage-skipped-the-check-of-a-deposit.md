# A gateway's restart made a deposit skip the check of its transfer

**Found by.** A model tester of the issuer's commands.

**How it showed.** A `mint` and a `transfer` had made a deposit. `deposit` with that reference started while the only gateway was down for 9 s. It minted
another 5,000, and only then refused the transfer.

**Cause.** The check before the mint is the payer's dry run, which only warns if no gateway answers. `deposit` dropped that warning.

**Fix.** The warning refuses the mint. A rerun still reports the steps that an earlier run has sent.

**Cost.** Such a deposit fails, and must be run again, instead of waiting for the gateway.

**Test.** `deposit_mints_nothing_if_an_outage_prevents_the_check_of_its_transfer`.
