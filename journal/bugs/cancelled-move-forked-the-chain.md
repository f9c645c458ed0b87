# A cancelled move, or a restore of all copies, forked the chain

- **Found by:** A model tester's reading of the [fix for cancelled moves](cancelled-move-left-a-fence.md), and then reproduced on real processes. A second tester found it independently.
- **Symptom:** Three or four of four validators moved, finalized 30 blocks on their new directories, and stopped. With the gateway down, they imported their first exports on the old
  directories, and finalized other blocks at those heights. File copies in place of the exports did the same. That was 4 of 4 runs. A running gateway fenced them, and the new
  directories' exports made them wait for the blocks.
- **Cause:** A copy could start once every seat reported no higher block. That proves something only if a seat with the later blocks is among them. If the originals hold a third of
  the stake, they start by themselves, and the copies follow them. So the rule had an effect only where a quorum consisted of copies, which is where it is wrong.
- **Fix:** A copy needs signing seats with a third of the stake, or `node --trust-block`. That also replaces the two special cases for
  [outdated](restored-seat-voted-without-a-fence.md) and peerless copies. `devnet up` confirms a copy of a
  whole devnet.
  `--trust-block` had no effect on a copy without `state.lock`, which the fixtures showed, so it now creates that file.
  A tester then forked the chain by moving again after the cancellation, because the new export lost the mark. An export now has `is_copy`, which 0.4.0 refuses if it is set.
- **Cost:** If more than two thirds of the stake runs on copies or cancels a move, operators with a third of it must confirm the last block. That includes a single validator whose directory
  was copied. The fixtures of released data are such copies, so their test now confirms its block.
- **Failed attempt:** A directory that imported its successor's export was first exempt, like an empty one. A tester moved twice, imported the second export on the first machines, and forked the chain.
- **What remains:** An export that is imported into a second empty directory looks like its first import, as a volume snapshot looks like a crash. Treating every import as a copy would close that.
  It was rejected, because the documented move of all validators would then halt. The README's row of volume snapshots names it. A backup of 0.4.0 that is exported before its first start also loses the mark
  (`known_issue_backup_of_release_0_4_is_exported_as_an_original`), and a directory that 0.4.0 has imported and never started gets it (`known_issue_unstarted_import_of_release_0_4_counts_as_a_copy`).
- **Test:** `quorum_that_cancels_a_completed_move_signs_nothing_although_every_seat_answers`, `copied_signer_directory_needs_signing_seats_and_a_confirmation_counts_only_for_an_original_and_an_hour`,
  `directory_that_imports_the_export_of_its_successor_is_a_copy_and_follows_the_signing_seats`, `directory_that_imports_the_export_of_a_copy_is_a_copy` and `copy_of_a_stopped_devnet_continues_its_chain`.
- **Elsewhere:** npm, C and the relayer have no such code.
