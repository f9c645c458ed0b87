# Leaving no process behind, and sharing a machine

**Problem.** A run has about 75 processes, some of them stopped by SIGSTOP. None may survive the command, even if that ends
by SIGKILL. Several clusters must also start at once without taking each other's ports.

| option | verdict |
|---|---|
| Signal handlers and `Drop` | nothing runs on SIGKILL, or on a panic with `panic = "abort"` |
| `PR_SET_PDEATHSIG` | Linux only, needs `unsafe`, and fires when the spawning *thread* ends |
| Children exit when their standard input closes | a stopped child never reads, and the product would need a test-only flag |
| A shell leads the children's process group, reads a pipe from the parent, and then runs `kill -s KILL 0` | chosen; it needs only `sh` |

The shell must ignore SIGHUP: when the parent dies, the kernel sends that to an orphaned group with a stopped member. A
second shell deletes the temporary directory. The tests send SIGINT and SIGKILL to `demo` while a validator is paused.

Binding port 0 and passing the number on races twice: with other clusters, and with the ephemeral ports of 60,000
terminals, which can take the port of a killed node before its restart. Ports are therefore below 32768, in blocks of 64
whose first port is a lock.

The parts of a local run are the same subcommands that run on separate machines. That costs a few processes and progress
files, and leaves one code path.
