# An issuer's refund was paid twice beside version 0.2.0

**Since protocol version 4.** With [idempotency keys](../payment-keys.md), the refunds and the redemption of a payment are one batch, the lock is gone, and the ledger stops old payers: `payment_is_either_refunded_or_redeemed_with_any_journal_and_release`. The rest of this page, with its tests, describes release 0.3.0.

**Found by.** A model tester of the fixed payer.

**How it showed.** Two machines with the issuer's key file refunded one payment at the same moment, one with 0.2.0. Both succeeded:
200 EUR for 100. Two of either version refunded 100.

**Cause.** To [exclude a redemption](concurrent-refund-and-redemption.md), the refund had taken the burn's salt. One salt per transaction
cannot meet all three needs: the refund must share one with the refund of 0.2.0, the burn with the burn of 0.2.0, and the two with each other.

**Fix.** Both have the salts of 0.2.0 again, and a redemption has a second transaction: `payer/refund_lock.rs`. It first uses up the
refund's salt, and burns only after that has succeeded. The lock's receipt names the payment, so it stops a refund after the ledger has
forgotten the salt, and the time between the two steps needs no bound. It also stops a refund of 0.2.0 that is in flight, which nothing did.

**Cost.** A redemption waits for finality twice, and leaves one more receipt and an empty record in table 5, which is never removed. Its
offline file has two rows. A refund no longer proves who issues its asset.

| also considered | why not |
|---|---|
| The refund sends the lock, with the burn's salt | Every row of a file of refunds would have two transactions. A redemption is always one row. |
| A burn of zero as the lock | It fails with `zero_amount`, and only a success uses up a salt. |
| One address for all locks, which adds no record | A token could not tell which payment the key file has locked. |

**Test.** `refund_of_an_issuer_has_the_salt_of_version_0_2`, and the others in `payer/model/redemptions.rs`, of which one races both
commands on several journals for 400 seeds, online and offline.

**Still open.** A redemption by 0.2.0 sends no lock, and never looks for a refund, so it burns a refunded payment as it always has:
`known_issue_version_0_2_redeems_without_a_lock`. The shared salt had stopped that for 15 minutes after the refund.

**Wrong guesses.** We had recorded that the three needs exclude each other. That assumed one transaction per command.
