# A restored quorum erased a final payment, and fast clocks halted the chain

**Found by** a model tester who wrote none of the product: `limits/restored_quorum_forks_chain` and `limits/fast_clocks_at_start_halt_chain`.

**How it showed.** Three of four validators started from copies of their data, and finalized another block at the height of a paid-out payment. Three
that started with clocks an hour ahead finalized future slots, and the chain then waited for that hour.

**Cause.** The wait at start ended with the answers of any quorum. To a quorum that shares a mistake, a rollback and a clock error both look like an
outage of the whole network, which must end unattended.

**Fix.** Two inputs narrow that case. One is the age of the last final block: 15 minutes cover a reboot, and are below a time zone's offset. The other
is the identity of `signer/state.lock`, which a copy does not keep. With an old block or a copy, a validator needs a third of the stake that already
signs, or every seat, each with no higher block and the same clock, or else `node --trust-block`. A third suffices because it includes a signer of
every final block. That also spreads a confirmation from a third of the stake to the rest.

**Cost.** After an outage of over 15 minutes in which more than two thirds have restarted, a quorum without every seat no longer resumes unattended. A
validator whose clock is over 15 minutes ahead does not start signing. Block-level snapshots that are less than 15 minutes old, a smaller lead, and a
lead that all seats share remain undetected.

**Test.** `rules/continuity.rs`, `restored_quorum_signs_nothing_until_the_newer_seat_fences_it`, `quorum_on_copied_disks_resumes_after_a_confirmation`
and `known_issue_recent_volume_snapshots_fork_the_chain`. The first case imitates a volume snapshot with a file copy, so it passes through the
identity, and shows nothing about real snapshots.

**Wrong guesses and rejected options.** Requiring every seat at each start breaks the recovery from a plain power loss with one dead machine. A file's
change time would detect more restores, but Kubernetes changes it when it applies `fsGroup`. The identity of `signer/state` changes at each start, so
a crash or a rollback to 0.4.0 would look like a copy.
