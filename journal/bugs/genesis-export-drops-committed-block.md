# `genesis export` dropped a committed block

**Found by** a model tester of incident procedures.

**How it showed.** A bridge had paid out on a commit certificate, and no surviving node could export that block. The payer had its
money back on the new chain.

**Cause.** The export read only finalized blocks, and a halt nearly always leaves a committed one above them.

**Fix.** It also executes the stored blocks that the state record shows as decided or committed, and ends at the highest by
default.

**Cost.** Other clients [cannot receive those payments](export-kept-payments-that-no-client-received.md).

**Test.** `export_includes_the_last_block_whose_commit_certificate_the_gateway_has_served`.
