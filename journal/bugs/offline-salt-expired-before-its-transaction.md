# Two offline builds of one row both paid

**Found by:** the project's own records.

**How it showed:** The second was sent more than 15 minutes after the first.

**Cause:** A used salt lasted 15 minutes, and an offline transaction 7 days.

**Fix:** In protocol version 3, the salt of an offline transaction lasts 7 days and 15 minutes, rounded up to a whole day.

**Cost:** Each salt is looked up in about 8 more buckets; hourly ones would have been 168. An existing chain must schedule the
version.

**Test:** `salt_of_an_offline_transaction_outlasts_the_longest_validity`.

**Wrong guesses:** The docs first said that no two valid transactions with one salt can both succeed. A model tester showed that an
offline one still succeeds 20 minutes after an ordinary one. That is
[partly fixed](offline-transaction-repeats-an-ordinary-one.md).
