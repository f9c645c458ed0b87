# A backlog of consensus messages kept a node from catching up

**Found by.** The scenario `stall`, on a machine with other load.

**How it showed.** After the stall, three validators stayed behind for 14 to 21 s. Their syncs called twelve running peers silent.

**Cause.** Each seat's messages came first for 2.5 % of the driver's time, which for 60 seats is no limit. So a node that could
not keep up with them handled no batch and no sync response, which were its only way out. And a node in an overdue round was the
slowest: for every input it counted the late lists for each of the 45 seats, though only the first four matter. That count was the
largest item of its profile, with 41 %.

**Fix.** All seats together get at most 75 % while another queue waits. The count ends after four seats.

**Cost.** A node whose driver is saturated handles consensus messages a quarter more slowly.

**Test.** `lasting_backlog_of_many_seats_leaves_the_lanes_a_quarter_of_the_time`. The shorter count changes no result, and has no
test.

**Wrong guesses.** Signature checks of the queued transfers were the suspect. They took 4 % of the machine, and the drivers 15 %.
