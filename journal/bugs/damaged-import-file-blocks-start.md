# A damaged `signer/record-import` stopped every start

**Found by** a model tester of the fixes to recovery.

**How it showed.** One flipped bit, long after a move, made the node exit. The runbook keeps `signer/`, so its action did not
help.

**Cause.** The new file was never removed, and its corruption was fatal although peers normally hold its content.

**Fix.** A corrupt file is ignored with a warning. The node removes the file once it has finalized past its blocks.

**Cost.** None.

**Test.** `moved_validator_is_not_fenced_and_import_never_lowers_a_watermark`.
