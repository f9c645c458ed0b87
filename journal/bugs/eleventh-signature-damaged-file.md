# An eleventh signature made a transaction file unreadable

**Found by.** A model tester of issuers and governance, as a lead from reading the code.

**How it showed.** `transaction sign` or `combine` succeeded, and every later command refused the file with its ten earlier
signatures.

**Cause.** The limit was checked only when a file was read.

**Fix.** Both refuse before they write.

**Test.** `eleventh_signer_leaves_the_file_readable`.
