# An empty `--batch` was a name

**Found by.** A model tester of the clients.

**How it showed.** A script's unset variable paid a file again that was paid without `--batch`.

**Cause.** Any name, even an empty one, confirms that the rows are new.

**Fix.** It is refused.

**Test.** `small_order_recipient_and_ambiguous_amount_are_refused`.
