# `--help` examples used port 8080

**Found by.** The project's own records.

**How it showed.** A copied example reached no gateway, because the default port is 7402.

**Cause.** The examples were written by hand, apart from the default.

**Fix.** They use port 7402.

**Cost.** None.

**Test.** `help_examples_use_the_default_gateway_port`.
