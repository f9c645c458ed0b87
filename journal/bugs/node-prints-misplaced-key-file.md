# A key file that was given as `--config` was printed

**Found by** a model tester of the operator's tools.

**How it showed.** `tilbury node --config vote.key` printed the secret in its parse error.

**Cause.** The TOML library quotes the line of an error.

**Fix.** The error has the line number and the message only.

**Cost.** Errors no longer show the line.

**Test.** `key_file_that_is_given_as_the_configuration_is_not_printed`.
