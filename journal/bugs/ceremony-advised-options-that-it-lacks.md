# A ceremony's errors advised options that it lacks

**Found by.** A model tester of the operator's tools.

**How it showed.** `genesis register` refused a balances file, and advised `--decimal-separator` or `--asset`, which it does not have.

**Cause.** It shares the reader of payment files, whose errors name the options of `transfer`.

**Fix.** Such an error now says to edit the file. An option would let the participants read different balances from one file.

**Cost.** None.

**Test.** The last case of `names_the_cause_of_an_invalid_file`.
