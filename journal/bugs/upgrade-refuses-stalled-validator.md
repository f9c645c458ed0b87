# The upgrade refused a validator that had stopped in a long stall

**Found by** the project's own records.

**How it showed.** It exited with "run the previous release until finality resumes", which is impossible once the others have
upgraded. The lag also exceeds 3 during the upgrade.

**Cause.** Its version 1 watermark forbids every vote of its term, and the check did not consider that the term may be over. The
lag follows from the same watermarks.

**Fix.** The signer file is accepted if the trusted block shows that the watermark's term has ended. The watermark stays, so no
fence is needed. The lag is inherent: a version 1 signer file holds only its last vote, so any new vote up to that target could
conflict with an earlier one and be slashed. Finality therefore needs a block above the targets of a quorum, and version 1 let these
run any distance ahead of the final block. Enforcing the lag limit below them would halt the chain for ever.

**Cost.** The operator must name a block.

**Test.** `version_1_state_of_a_long_stall_is_upgraded_once_its_term_has_ended` and
`lag_exceeds_three_blocks_only_within_the_window_of_the_upgrade_from_version_1`.
