# No bug: a backup that has ended an invoice makes its original a copy

- **Found by:** a model tester of the clients, by reading.
- **Symptom:** A backup is started on the till's machine while the original is stopped, and an invoice expires in it. The original then counts
  as a copy: it accepts none of its parked payments, and its open invoices are `unknown`.
- **Why it stays:** The backup has reported an outcome, and `expired` never changes. The original holds that invoice as open, and could
  settle it with a parked payment. A marker counts expiries and acceptances in one number, so the original must also assume an acceptance.
  Nothing is lost or answered wrongly: the parked payments can be refunded. `payments` checks a backup without changing any marker.
