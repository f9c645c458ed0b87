# A peer had the frame rate once for TCP and once for datagrams

**Found by** a model's comparison of the tests of two releases. `limits_frame_rate` had been lowered from 990 to 740 ms when datagrams were added.

**Cause.** Each transport had its own token bucket, so a peer could deliver 4,000 consensus messages per second instead of the documented 2,000.

**Fix.** A route has one bucket. A datagram cannot wait, so one burst of a quarter of a second may exceed it, and delays the following frames.
Further shards are refused.

**Cost.** None below the documented rate. A message that travels by both transports counts twice.

**Tests.** `datagrams_and_frames_share_one_rate_limit` took 879 ms without the fix, and must take 990. `limits_frame_rate` has 990 ms again, without
UDP. The exact lower bound of both is 999.5 ms, and load can only add to it. The old bound depended on how many datagrams the sender's bucket allowed.
