# The blocking `accept_payments` missed a recent refund

- **Found by:** the project's own records, as the remainder of [the same bug in `--accept`](acceptance-preceded-refund-audit.md).
- **Symptom:** A parked payment was refunded, and `Checkout::accept_payments` settled an invoice with it a second later.
- **Cause:** The call read only the database, and passed if the last audit, or the payment itself, was at most 9.5 s old.
- **Fix:** It runs the [search of a stopped till](stopped-till-accepts-behind-lagging-gateway.md) on a thread with its own runtime.
  If the gateways do not serve it, as when they need credentials, it waits for the running terminal's audit.
- **Rejected:** Only waiting for the terminal. A program of 0.2.0 can call this method between two calls of `process_event`, so the
  terminal is on the blocked thread and never answers.
- **Cost:** The call blocks for about 3 s. With gateways that need credentials and the terminal on the same thread, it always
  refuses; such a program needs `audit_and_accept_payments`.
- **Test:** `blocking_acceptance_on_the_thread_of_the_terminal_finds_a_recent_refund`.
