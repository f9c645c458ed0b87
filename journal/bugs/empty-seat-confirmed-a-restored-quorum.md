# Three more ways in which a restored quorum forked the chain

- **Found by:** the project's known issues.

| case | cause | fix | cost |
|---|---|---|---|
| Every other seat has lost its disk | Its status did not show that | A signer with an open fence reports no `stored_round`, and such a seat confirms nothing | A wiped seat counts as a dead one after a long outage. A wiped seat of 0.4.0 still confirms |
| Snapshots of height 0 | The genesis block counted as recent | It ages like any block | A launch over 15 minutes after the genesis time needs every seat, or `--trust-block` |
| Backups of 0.4.0 | They have no `signer/origin` | The creation time of `state.lock` is the time of the copy, unless the key has never signed | It needs a file system with creation times |

- **Rejected:** A new field in the status, which 0.4.0 could not decode. The final height does not identify an empty seat, because that seat syncs.
- **Test:** `seat_that_has_lost_its_signer_file_or_its_log_confirms_no_old_block`, `old_genesis_block_needs_every_seat_or_a_confirmation` and
  `quorum_that_is_restored_from_backups_without_an_origin_file_signs_nothing`.
- **Elsewhere:** npm, C and the relayer have no such code.
