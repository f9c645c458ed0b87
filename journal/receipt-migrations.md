# What the gateway migrates before its stores open

## Problem

Four files of the receipt store had a branch for the data of earlier releases, so a reader could not tell the present rules from the old ones.
The only stored fixture was in format 1, and did not have the files that 0.2.0 and 0.3.0 added.

| branch | now |
|---|---|
| Without stored lengths, a full segment counts as complete | `receipts/store/migrations.rs` writes the lengths. A store without them examines every segment. |
| Without a chain ID, the last block's slot must fit the genesis | `receipts/migrations.rs` checks it, and runs only while that ID is missing. |
| Without a block ID, the last receipt roots are compared | It is the general rule for the blocks above the recorded ID, which a crash also leaves. |
| Index files of format 1 | They stay readable, and each is rebuilt when a search first needs its missing entries. |

Converting the index beforehand was rejected without a measurement. It reads the whole log before the gateway serves anything, and one corrupt receipt
would stop an upgrade, where `run_of_format_1_answers_although_a_corrupt_receipt_prevents_its_rebuild` requires service.

The block log, the history, the terms and the snapshot files have had one format since 0.1.0, so they need no migration.
Fixtures that the released binaries of 0.2.0 and 0.3.0 wrote now show that, beside the first one.
