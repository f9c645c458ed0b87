# A frozen recipient could not release a hold

**Found by** a model tester who wrote none of the product: `transactions/frozen_recipient_cannot_release_hold`.

**How it showed.** The customer's funds stayed reserved for up to 92 days.

**Cause.** The fee of a release is in the frozen asset, so the ledger skipped it.

**Fix.** From version 5, a single release of an open hold is free for a recipient that is frozen or not admitted.

**Cost.** One free transaction per hold, which its holder has paid for. The service sends each release in a transaction of its own.

**Test.** `frozen_recipient_releases_a_hold_without_a_fee`, `frozen_recipient_releases_holds_with_the_command_and_the_service`.

**Wrong guesses and rejected options.** Charging the fee would move frozen funds. Allowing a key would let the ledger refuse the release, and the
sender could repeat that for free.
