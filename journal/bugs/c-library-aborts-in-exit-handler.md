# The C library aborted when a call failed in an exit handler

**Found by.** A model tester of the connectors.

**How it showed.** SIGABRT, with "cannot access a Thread Local Storage value during or after destruction".

**Cause.** The error message was a thread-local `CString`, whose destructor runs before exit handlers.

**Fix.** It is a fixed buffer without a destructor. `try_with` would have lost the message.

**Cost.** A message has at most 511 bytes.

**Test.** The exit handler of `run_cases.c`.
