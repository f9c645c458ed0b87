# A deposit repeated an offline deposit to another account

**Since protocol version 4.** With [idempotency keys](../payment-keys.md), an offline deposit is one atomic transaction, which closes the open case: `deposit_mints_only_with_its_transfer_online_and_offline`, `deposit_is_refused_after_a_transfer_with_its_reference`. The rest of this page, with its tests, describes release 0.3.0.

**Found by.** A model tester of the issuer's commands.

**How it showed.** An offline `mint` and `transfer --reference WIRE-17` paid 5,000. `deposit --reference WIRE-17` with a corrected `--to` then minted and
paid another 5,000. Version 0.2.0 does the same.

**Cause.** A deposit was compared only with the payments to its own recipient.

**Fix.** It is also refused, before its mint, if any live transfer has its asset, amount and reference, in any of the sender's journals.

A model tester of that fix showed a second mint after such a transfer had *failed* at a frozen account. A failed transfer, also with another amount, now stops a
deposit that has not yet sent its own: `deposit_is_refused_after_a_failed_transfer_of_another_batch_only`. A `mint` alone has no reference, and stops nothing.

**Still open.** If the offline transfer was never submitted, or expired on another machine, `deposit` mints again, and the surplus stays with the issuer:
`known_issue_deposit_mints_again_after_an_unsubmitted_transfer`. No receipt and no journal then has the reference, since a build stores only a start
marker. A fix needs a journal format that records built rows, and would still miss other machines.

**Rejected fix.** Matching the reference alone would stop deposit `17` at a supplier's invoice `17`. A transfer that differs in both recipient and amount
is a new payment, as everywhere else in the payer.

**Cost.** Each deposit reads the index of the journal's transfers.

**Test.** `deposit_is_refused_after_a_transfer_of_its_amount_and_reference_to_another_account`.
