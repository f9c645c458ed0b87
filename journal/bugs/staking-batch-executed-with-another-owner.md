# `staking admit --batch` executed again with another owner

**Found by.** A model tester of the operator's tools.

**How it showed.** On a second machine, the same name admitted a second owner.

**Cause.** A staking receipt does not have its action, and only `bond` and `unbond` stopped at a foreign one.

**Fix.** So does `admit`. An account that stakes from two journals then needs `--allow-repeat` for
these three, if they have a name.

**Test.** `staking_batch_does_not_execute_with_another_argument_without_the_journal`.

**Wrong guess.** Stopping every staking action also refused an offline `set-endpoint` after an online `register`. A second key or
endpoint only replaces the first.
