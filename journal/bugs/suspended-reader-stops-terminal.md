# Open: a reader that is suspended within a read stops the terminal

- **Found by:** a model tester of the clients.
- **Symptom:** `invoice --wait` got SIGSTOP within one of its reads, which took 20 and 150 attempts beside 500 parked payments. The terminal
  released nothing, and exited with "database is locked" after 60 s. It loses and repeats nothing.
- **Cause:** With a rollback journal, a reader's lock blocks the writer.
- **Why it is open:** A write-ahead log would end that, but changes the stored format, and a copy of the database file alone would then lack
  commits. A reader without a lock could report a commit that is rolled back. No fix was built.
- **Test:** `known_issue_suspended_reader_blocks_no_commit`.
