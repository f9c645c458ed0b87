# A quorum that is restored from backups forks the chain (a limit)

- **Found by:** the project's own records.
- **Symptom:** A quorum's data directories, `signer/` included, are replaced by older copies while every newer node is silent. The
  quorum finalizes a second chain.
- **Cause:** Its files and messages are exactly those of a quorum that stopped when the copies were made, beside nodes that are down.
- **Fix:** None is possible. In that second case the quorum must resume unattended, so any rule that refuses the first also halts a
  chain after an ordinary power failure. The clock does not separate them, because an outage can be equally long. A file's identity
  does not either, because a disk image keeps it. One answering newer node is enough to delay or fence the restored ones.
- **Test:** `restored_quorum_forks_while_every_newer_node_is_silent`. The promises assume that nobody restores a signer file.
