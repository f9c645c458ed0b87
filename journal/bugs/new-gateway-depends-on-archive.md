# A new gateway's key look-ups depended on the archive

**Found by.** Model testers who wrote none of the product: `gateways/archive_outage_blocks_payers_of_new_gateway`.

**How it showed.** Payments with a deadline failed during an S3 outage.

**Cause.** It imported only what the archive lacked, and the edge preferred its failure to the other gateway's complete denial.

**Fix.** It imports the last 15 days, if its disk has room, and the edge prefers the complete denial.

**Cost.** A new gateway downloads 15 days of receipts.

**Test.** `new_gateway_imports_the_archived_receipts_whose_keys_can_be_in_force`, which replaces a test of the old rule, and
`archived_receipts_are_imported_only_while_their_keys_can_be_in_force`.
