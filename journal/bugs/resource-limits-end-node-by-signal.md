# A thread or file size limit ended a node without its cause

**Found by** a model tester of reports from comparable systems.

**How it showed.** SIGABRT with "thread panicked while processing panic", or SIGXFSZ with no line.

**Cause.** The panic hook started a thread with `spawn`, which panics. SIGXFSZ had its default action, and the tests hid that with
`trap`.

**Fix.** The hook tolerates a refused thread, and the node handles SIGXFSZ.

**Cost.** None.

**Test.** `failed_write_stops_the_node_and_a_restart_needs_no_repair`, without the `trap`. The hook has no test of its own.
