# An unmounted archive received uploads

**Symptom.** While its volume was unmounted, a gateway uploaded into the empty mount point and pruned those blocks. The next mount hid them.

**Cause.** The uploader logged that the archive had lost heights, and continued.

**Fix.** It uploads and releases nothing while the listing has none of the spans that it has seen. Stopping at any loss would prevent the documented repair of one segment.

**Test.** `unmounted_archive_gets_no_uploads_and_denies_no_receipt`. The test of a lost catalog awaited such an upload, so it now loses one marker, and this one covers the loss of all.
