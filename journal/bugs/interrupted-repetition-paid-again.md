# The rerun of an interrupted `--allow-repeat` paid again

**Found by.** A model tester of the payer.

**How it showed.** After SIGINT the command said that a rerun repeats nothing. The rerun paid again.

**Cause.** The flag turned resumption off, although it is part of the command that the user is told to run again.

**Fix.** A batch records whether it was started with the flag, and such a stopped batch is continued. If another batch has run
since, the rerun is refused and names it.

**Cost.** To repeat an interrupted repetition on purpose, pass a new `--batch` name.

**Test.** `rerun_of_an_interrupted_repetition_repeats_nothing`; the guard `InterruptedRepeat`.
