## docs/runbook.md, "Incomplete archive"
"from the first one that it had when that key was set, or from block 1 if it was empty" -> "from `storage.archive_start_height`, or else from block 1"
"Stop the node, and delete `blocks/archive-start`. The archive then starts at its first block." -> "Set `storage.archive_start_height` to the node's first block, and restart it."
## CHANGELOG.md
Upgrade: A pruned node that becomes an archive node needs `storage.archive_start_height`; deleting `blocks/archive-start` no longer accepts a loss. Archives of 0.4.0 keep their start.
Upgrade: A launch over 15 minutes after the genesis time needs every seat, or `node --trust-block 0:HASH`. A copied single validator without peers needs `--trust-block`.
Fixed: A restored quorum no longer continues on the word of a wiped seat, from an old genesis block, or from file backups of 0.4.0. A restored seat that is older than the chain does not vote beside restarted seats. A fenced validator keeps its restricted sessions until its nonce is final. `signer recover --final-block` accepts the certificate of a survivor that has synced. An archive node reports blocks lost with its marker.
