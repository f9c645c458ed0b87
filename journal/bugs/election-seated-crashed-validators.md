# An election chose a set without a running quorum

**Found by** a model tester who wrote none of the product: `rotation/leaver_and_one_crash_halt_chain`, `election_seats_crashed_candidate` and
`retired_key_makes_dead_seat_ready`.

**How it showed.** A seat or a standby crashed after its checkpoint signature, up to 190 blocks before the election. Or a successor signed with a dead
seat's retired key. The election counted those keys as ready, and the chain halted at the handoff.

**Cause.** One signature had two jobs. Light clients need it early and from retired keys too. The election needs it late and only from a node that can
vote.

**Fix.** Protocol version 5 also requires a signature from the election's last 32 blocks: a recorded vote, the checkpoint signature of an unseated
key, or a heartbeat. The heartbeat is a fence nonce that names the term, and the mark is a spare bit of `fence_count`. So no block, snapshot or proof
has a new encoding. A fenced or outdated standby sends none.

**Cost.** A protocol version, one operation per standby and term, and one record update per key and term. Chains of version 4 keep the bug. A crash
within the last 32 blocks, or after the election, can still leave the next set without a quorum.

**Test.** `ledger/version_5.rs` and `crashed_standbys_halt_only_a_chain_of_version_4`.

**Wrong guesses and rejected options.** Submitting the checkpoint signature late would help version 4, but not against a retired key, and censoring it
then demotes a seat. Reading only the election block's attestation needs no state, but lets one proposer discard each election. A nonce that is a hash
of the checkpoint could be replayed in later terms, and use up a key's four fence nonces.
