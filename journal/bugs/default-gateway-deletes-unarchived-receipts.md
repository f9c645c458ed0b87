# A default gateway deleted the only copy of receipts

**Found by.** Model testers who wrote none of the product: `limits/default_gateway_deletes_unarchived_receipts`.

**How it showed.** A proof was gone after 24 days, with 77% of the volume free and `/ready` at 200.

**Cause.** The default archive stopped at 10% of the disk, and the uploader then released all retention. A second default, 55% for the log, ignored
the archive too. So did read-only gateways, and receipts below a gap in the headers.

**Fix.** The archive's share is deleted. The log's default limit deletes only archived segments. It is measured at each block (log above twice the
free space, which equals the 55%), so the log shrinks as a local archive grows. A gauge, an alert and a warning precede a full disk.

**Cost.** An unattended gateway now stops at a full disk. One `statvfs` per block.

**Test.** `large_directory_keeps_growing_while_its_disk_has_space`, which replaces a test that asserted the bug;
`read_only_gateway_retains_what_the_archive_lacks`; `shortage_of_space_deletes_only_archived_segments`.

The receipts beside a gap were fixed later: `incomplete-segment-was-pruned.md`.
