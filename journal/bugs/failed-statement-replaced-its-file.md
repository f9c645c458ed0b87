# A statement that failed had replaced its file

**Found by.** A model tester of the clients.

**How it showed.** `statement >/dev/full` exited with 1, which promises an unchanged file, after it had replaced `--output` and `--proof`.

**Cause.** The summary was printed, and the proof written, after the statement's rename.

**Fix.** Both files are written and synced under temporary names, and the summary is printed, before either is renamed.

**Cost.** A summary can precede a failure of the rename itself.

**Test.** The end of `statements_cover_exactly_their_periods_and_continue_where_the_last_ended`.
