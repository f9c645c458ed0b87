# After two default archives were merged, one gateway stopped uploading

**Found by.** The README listed it as a regression of `mount-point-taken-for-archive.md`.

**How it showed.** Both directories were copied to one destination. If the newer one's `identity` was copied last, the other gateway refused the store.

**Cause.** The ID was the content of one object, so a copy kept only one.

**Fix.** Each ID is the name of an object in `identities/`. A gateway accepts a store that has its ID, and records the oldest there. No client has this code.

**Cost.** One listing replaces one read per round.

**Test.** `both_gateways_upload_after_their_default_archives_are_merged`, seen failing.

**Rejected options.** Adopting any store with all seen spans would accept a mount point again.
