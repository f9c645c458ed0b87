# Reports against 0.4.0 that remain without a test

An audit of the journal (J) and of the manual's limits (L) listed suspected bugs that had no script. Most have since become a file in [bugs/](bugs) or a row of the README's known
issues. These have neither a fix nor a test. None is known to lose a payment.

| report | state |
|---|---|
| J1, J2, J12: validators without CPU time break P4 | The loops in which an overload outlasted its load are [fixed](bugs/overload-outlasted-its-load.md). The runs on separate machines and `headroom` were not repeated. |
| J8: outdated and faulty seats that together hold a third halt a version switch | [No rule removes it](version-switch.md#a-byzantine-seats-signal-and-a-window-of-outdated-proposers). An outdated seat is down, so there is no quorum. |
| J27: a node without a ledger checks false snapshot offers one at a time, if no seed has a snapshot | No time for an attempt. |
| J31: 0.3.0 and later releases exchange no snapshots | It needs the old download in every node. The upgrade steps name it. |
| J32: one peer can omit checkpoint signatures of a snapshot's own term | No time for an attempt. That gateway's catch-up pages can then need more steps. |
| L16: in protocol versions 2 and 3, an offline transaction can repeat an ordinary one with the same salt | Released versions cannot change. Orders have keys from version 4 on. |
| L70: an edge whose gateways are in one region is as slow as that region; over 1% of a dead edge's terminals needed over 20 s | No time for an attempt. |
| J15, J16, J26, J68, J70: single observations of slow recoveries on loaded or separate machines | Not reproduced, and not examined again. |
