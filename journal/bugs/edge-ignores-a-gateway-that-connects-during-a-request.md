# An edge ignores a gateway that connects during a request

**Found by.** [One failure](unexplained-failures-under-overload.md) of `pause_and_death_of_either_gateway_interrupt_no_client`, and a reading of the code.

**How it shows.** A submission gets `overloaded` after 12 s, although a second gateway has been connected for most of that time. A retry succeeds.

**Cause.** `race_gateways` lists the connected gateways once per request.

**Open.** There was no time to try a fix, which would list them again after each hedge delay. npm, C and the relayer have no edge.

**Test.** `known_issue_edge_waits_for_a_paused_gateway_although_another_has_connected`.
