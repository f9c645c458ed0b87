# A reader that is suspended within a read stops the terminal

- **Found by:** a model tester of the clients.
- **Symptom:** `invoice --wait` got SIGSTOP within one of its reads, which took 20 and 150 attempts beside 500 parked payments. The terminal
  released nothing, and exited with "database is locked" after 60 s. It loses and repeats nothing. It is no regression: 0.2.0 has the same locks
  and timeout, and exited likewise in one of two runs.
- **Cause:** With a rollback journal, a reader's lock blocks the writer.
- **Fix:** The ordinary trigger is Ctrl-Z on `invoice --wait`, which reads 40 times a second. `invoice` now blocks SIGTSTP, and lets it through between
  two reads of `--wait`.
- **Cost:** Ctrl-Z does not suspend the other actions of `invoice`, which end within seconds.
- **Second fix:** The consumer waits without a timeout, because a restart would meet the same lock, and logs the holder's process ID from `/proc/locks`. That wait
  blocks its runtime, so another thread receives SIGTERM, and ends it.
- **Third fix:** `payments` blocks SIGTSTP too, except while it prints a record, which can wait on a pager and holds no lock.
- **Limit:** The wait remains for SIGSTOP, which cannot be blocked, and for other programs. A write-ahead log would free the writer from
  readers, but changes the stored format, and a copy of the database file alone would then lack commits. A reader without a lock could report a commit
  that is rolled back. Neither helps against a suspended writer.
- **Test:** `ctrl_z_suspends_invoice_only_outside_a_transaction`, `ctrl_z_suspends_payments_only_outside_a_transaction`,
  `known_issue_suspended_reader_delays_every_payment`, `terminal_names_a_suspended_reader_and_waits_until_it_resumes_or_a_signal_arrives`.
