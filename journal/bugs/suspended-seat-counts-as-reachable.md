# A suspended seat counted in its peers' reachable stake

- **Found by:** a model tester of the core, in the code. Another found the variant with slow writes.
- **Symptom:** `tilbury_reachable_stake` included seats that signed nothing. The runbook decides by it whether a restart is safe.
  A gateway that heard both halves of a partition reported the whole stake, and a reachable quorum, while all four seats were suspended.
- **Cause:** A suspended seat's status says that it signs, so that gateways still queue transfers during a stall.
- **Fix:** No message changes.
  - A suspended seat sends every peer the signature request of a wait. It does not count from then until its next signature.
  - A seat does not count once its round watermark has been behind and unchanged for 3 s, until it is no longer behind or advances
    twice within 3 s. This covers a disk that hangs.
- **Cost:** The metric is 0 while no quorum is connected, so it does not show how much stake is missing; `tilbury seats` does. A seat
  that resumes and has nothing to sign stays uncounted. A notice of the resumption would end that, but adds two messages per pair of
  nodes at the moment when the chain restarts.
- **Wrong guesses:** The first fix used only the watermark, which shows nothing while no round ends. It also restarted its 3 s at each
  write, so a seat with 5 s fsyncs counted for about half of the time. The next fix counted such a seat again only once it was not
  behind. A model tester showed that a seat with 700 ms fsyncs is always behind, so one long write excluded it permanently.
- **Tests:** `suspended_seats_leave_the_reachable_stake_while_no_round_ends`, `seat_whose_writes_each_take_6_s_is_not_reachable_between_them`
  and `suspended_seat_leaves_the_reachable_stake_but_one_with_a_slow_disk_stays`.
