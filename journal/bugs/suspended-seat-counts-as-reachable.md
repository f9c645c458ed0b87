# A suspended seat counted in its peers' reachable stake

- **Found by:** a model tester of the core, in the code.
- **Symptom:** `tilbury_reachable_stake` included seats that signed nothing. The runbook decides by it whether a restart is safe.
- **Cause:** A suspended seat's status says that it signs, so that gateways still queue transfers during a stall.
- **Fix:** Its round watermark stands still, and the status shows that. A seat no longer counts once that watermark has been behind and
  unchanged for 3 s. This also covers a disk that hangs, and changes no message.
- **Cost:** None.
- **Limit:** While no round ends, a suspended seat still counts.
- **Test:** `suspended_seat_leaves_the_reachable_stake_but_one_with_a_slow_disk_stays`.
