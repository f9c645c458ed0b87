# The messages of seats had one queue with unlimited priority

- **Found by:** a second reading of the [fix for peers without a seat](peers-without-a-seat-starved-the-driver.md).
- **Symptom:** Seven lying seats of 22 sent 1,900 small requests per second each, within the frame limit, and took 37 to 42 % of a
  validator's driver thread. Fourteen of 45 would come near or above all of it. That run did not start on the available cores, so no
  stall was seen on real processes. In a unit test, one seat's backlog delays every vote, batch and client behind it.
- **Cause:** The consensus messages of all seats were in one FIFO queue, which always came before every other queue.
- **Fix:** A seat's messages come first for at most 2.5 % of the time, after a burst of 50 ms. The rest take turns with those of
  other peers.
- **Cost:** An honest seat above that share waits for its turn too.
- **Test:** `flood_of_one_seat_delays_other_seats_batches_and_clients_only_by_its_burst`.
