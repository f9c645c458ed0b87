# An uploader with a short retention left a hole in the archive

**Found by.** A model tester: `short_retention_leaves_hole_in_archive`.

**How it showed.** After an outage of five times its `receipt_retention_s`, the only uploader loaded a snapshot although its peers had every block. It imported nothing, and no alert fired.

**Cause.** The retention of its disk also limited the blocks and receipts that it fetched.

**Fix.** An uploader fetches blocks, and unarchived receipts, for at least the default retention. Such receipts are exempt from pruning until they are uploaded.

**Cost.** It catches up as slowly as a gateway with the default retention.

**Tests.** The two `uploader_with_a_short_retention_*`, seen failing.

**Rejected.** No limit of age: each new gateway with a default archive would ask for the whole chain, and alert for ever.
