# The runbook's repair of a corrupt file deleted the archive

**Found by.** Model testers who wrote none of the product: `runbook/corrupt_file_procedure_deletes_archive`.

**How it showed.** After one damaged byte in `blocks/`, the documented repair lost a 24-day-old receipt for good.

**Cause.** Three procedures listed what to keep. `archive/` was added later, and no list was updated.

**Fix.** Each names what to delete. Data of an abandoned fork is moved, not deleted.

**Cost.** None.

**Test.** `oldest_receipt_is_proven_by_a_new_edge_and_after_each_repair`.

**Wrong guesses and rejected options.** Keeping `archive/` alone would not have sufficed: the repair deletes `history/` too
(restored-gateway-cannot-prove-archive.md).
