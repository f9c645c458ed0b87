# A key file given as the ceremony file was printed

**Found by:** a model tester of the operator's tools.

**How it showed:** `genesis register --ceremony owner.key` printed the secret.

**Cause:** The TOML library's error quotes the line.

**Fix:** The error has the line number and the message only.

**Cost:** None.

**Test:** `syntax_error_names_its_line_without_quoting_it`.
