# `replay` accepted an archive that had lost its end

**Found by.** A model tester of this round: `replay_omits_lost_end_of_archive.py`.

**How it showed.** Without `--until`, it exited with 0 although 13 of 14 segments were missing.

**Cause.** The default of `--until` was the archive's own end.

**Fix.** That default is refused if the gateway's finalized height is over 512 blocks higher.

**Cost.** A loss of fewer blocks still looks like the uploader's delay.

**Test.** `archive_that_has_lost_its_end_is_refused`.
