# A clock that was corrected between two runs misdated a database's first start

- **Found by:** a model tester of the clients.
- **Symptom:** A restored bridge with a clock 30 s behind got its first audit from a stalled gateway. After a restart with a correct clock, it
  paid out again. Conversely, a new terminal that had run with a clock 1 h ahead called its database a copy, because its first payment
  arrived while it was stopped.
- **Cause:** The first start was stored by the local clock alone, and the next process counted a step of that clock as elapsed time.
- **Fix:** Only the first process can measure the age of its start, by the monotonic clock. So it dates that start by final blocks, and stores
  the result with every commit (`consumer/start.rs`).
  - It asks every gateway for its finalized block, beside the subscription, and the latest block counts. No audit confirms the position
    before all have answered or timed out: with the first version, a model tester's `--until-current` ended before a slow gateway's answer.
  - A first audit that is later than the start by the local clock confirms nothing until the chain has advanced by four blocks. A process that
    ends before that has stored no start, and the next one is the first.
  - A later process uses the local clock only to move the stored start later, by the time that this clock is behind when the payment arrives.
    So that clock can cause a stop, but no payout. The stored local time is corrected for a clock that is ahead.
- **Cost:** With a slow clock or a slow first connection, a new database reports `current` four blocks later, and with a hung gateway after 5 s. A clock that falls behind between
  the runs asks for `--first-sequence` if the first payment follows the first start by less than that error, which is at most 60 s. An idle new
  terminal takes gateways that all lag for a fast clock, now also across a restart. No format changes.
- **Wrong guess:** "Nothing stored tells a step from elapsed time" was true, but no later process needs the elapsed time.
- **Rejected:** Waiting for four blocks at every first start would stop a correct terminal that is killed in its first seconds. Storing the boot
  ID and the uptime helps only without a reboot, which is when clocks are corrected. Requiring `--first-sequence` for every copy would stop the
  ordinary move that 0.2.0 documents.
- **Limit:** [Gateways that all lag](restored-consumer-acts-behind-lagging-gateways.md) throughout the first run, among those that answer before it ends. A clock that is ahead looks
  the same, so a bridge, or a terminal with an open invoice, stores no start with it, and asks for the flag if its first payment precedes its restart.
- **Tests:** `restart_with_a_corrected_clock_makes_no_old_payment_new`, `restart_with_a_corrected_clock_makes_no_new_payment_old`,
  `current_block_in_the_first_run_dates_it_for_a_restart_with_a_corrected_clock`, `every_gateway_dates_the_first_start_for_later_processes`,
  `no_audit_confirms_a_first_start_before_every_gateway_has_answered`.
