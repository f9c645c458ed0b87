# Open bugs of a gateway with damaged files

There was no time to try a fix for these. npm, C and the relayer have no such code.

| bug | test |
|---|---|
| A missing `blocks/N.index` is not rebuilt, so the log starts after that intact segment | `known_issue_missing_block_index_hides_an_intact_segment`, which covers the log and not the uploader |
| A damaged older file gives status 500, while `/ready` stays 200 | `known_issue_gateway_with_a_damaged_receipt_file_stays_ready`, which covers `receipts/` and not `history/` |
