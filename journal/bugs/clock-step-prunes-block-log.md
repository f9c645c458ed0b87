# A short step of the wall clock deleted the block log

**Found by.** A model tester of stress and disk faults.

**How it showed.** The common time source was two days ahead for 6 s, and a snapshot fell into that time. Each validator went from
27 segments to 2 or 3, and a stopped gateway lost all 364 receipts of its outage.

**Cause.** A segment's age was its file's modification time subtracted from the raw wall clock.

**Fix.** The age is the number of slots from the segment's last final block to the log's. Each segment header already names the
former, so pruning reads no file. The other deletions of the storage crate were read for the same mistake: history, terms and
snapshots are pruned by height, temporary files were never published, and a truncation passes I/O errors on.

**Cost.** None. A halted chain now prunes nothing.

**Test.** `age_of_a_segment_depends_on_its_blocks_and_not_on_the_wall_clock`.
