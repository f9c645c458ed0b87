# One failed link halted a chain that 0.2.0 continued

**Found by** a model tester of the fixes to recovery.

**How it showed.** With 6 seats in three regions and one link down, no block became final in 30 s, against 39 before the rule that
a signer needs a connected quorum. With 4 seats, one down and one link cut, it was 0 against 17.

**Cause.** The rule against cloned validators counted only direct sessions, although a node that hears a quorum completes the
certificates and passes them on. What excludes a copy is not that a session is direct, but that an honest seat supports one process
per key at a time.

**Fix.** A process whose sessions are no quorum asks the missing seats, through a few other seats, for a signed
[grant](../../docs/specification/fencing.md#one-process-per-key) that lasts 3 s. Sessions and grants exclude each other per key, so a session
now counts only once the peer has answered in it. The process ID is the first half of the existing request ID, so a healthy network
sends nothing that 0.2.0 cannot decode. A seat that sees a second process also withdraws its answer to the one that waits, which
could otherwise collect a quorum from successive reconnections.

**Cost.** No message, signature or write while the sessions are a quorum. Otherwise, per slot and missing seat, two verifications
and one signature, and at each relay one verification per requester. The signer file has one more byte while grants are open, which
0.2.0 reads as corruption. Nodes of 0.2.0 neither grant nor relay, so during a rolling upgrade a failed link can still suspend an
upgraded validator.

**Test.** `signer/tests/grants.rs` has copies, 14 lying seats of 45, restarts of the grantor, replays and forgeries.
`rules/grants.rs` has the write before a grant, and
`chain_with_one_seat_down_and_one_failed_link_continues_after_a_restart_and_a_pause` has real processes.

**Wrong guesses and rejected options.**

- The first fix kept a signer active with sessions to a majority, while rounds ended. It left the 4 seats halted, and it was unsafe:
  14 liars and 9 honest seats are a majority, the liars and 16 others give a copy its quorum, and that copy ends the rounds.
- A restarted seat has forgotten its grants. Letting every new process vouch for nobody for 3 s is simpler than a flag in the signer
  file, but it suspends the other seats in a quick rolling restart.
- Answering through only the first relay lets the fastest liar drop every grant. Verifying grants at the relay costs 225 pairings
  per slot for two regions of 15 seats, in each direction.
- The random test first gave 4 seats one liar, and two copies signed. The copied key is itself the one fault that 4 seats tolerate.
- Requests were first ordered by their clock alone, so a backward step blocked a process's grants. A model tester saw that in the
  code (`backward_clock_step_interrupts_no_grant`).
- Gateways first relayed too. If only a gateway connects two halves, the chain halts anyway, as under 0.2.0, and every node said `ready`.

[Leases](../leases.md) have since replaced vouching in sessions.
