# The blocking `accept_payments` can miss a recent refund (open)

- **Found by:** the project's own records, as the remainder of [the same bug in `--accept`](acceptance-preceded-refund-audit.md).
- **Symptom:** A parked payment is refunded, and `Checkout::accept_payments` settles an invoice with it a second later.
- **Cause:** The call reads only the database. `check_unrefunded` passes if the last audit, or the payment itself, is at most 9.5
  s old.
- **Fix:** None for this call. `audit_and_accept_payments`, which the command uses, searches first.
- **Test:** `known_issue_blocking_acceptance_misses_a_recent_refund`.
