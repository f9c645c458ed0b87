# A recovered quorum waited 5 s in a round in which nobody could propose

**Found by** the simulator, in its first scenario with a quorum of lost disks.

**How it showed.** Finality resumed up to 5.4 s after the recoveries, above the stall bound of 5.2 s.

**Cause.** A recovered key may not propose in its round. A restarted one times out at once for that reason, but a recovered one
waited for the full timeout.

**Fix.** The recovered round counts as a restored round.

**Cost.** None.

**Test.** `resumes_from_the_gateway_after_every_validator_has_lost_its_disk`.
