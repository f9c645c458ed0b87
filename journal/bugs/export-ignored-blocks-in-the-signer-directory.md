# `genesis export` ignored a committed block in `signer/`

**Found by.** A model tester of the operator's tools.

**How it showed.** Two surviving validators moved to new machines during a halt. Both then exported the state below a payment
whose commit certificate a client held.

**Cause.** The node starts from the block log and from `signer/`, and the export read only the log. It also ignored a decision
whose block it lacked.

**Fix.** Both use one reader. Without `--height`, a decided block that is missing is an error.

**Cost.** None.

**Test.** `export_includes_a_committed_block_that_only_the_signer_directory_holds` and
`export_fails_without_a_block_that_it_knows_as_committed`.
