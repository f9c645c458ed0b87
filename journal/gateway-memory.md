# Who gives way when a gateway's buffers are full

**Problem.** Request bodies and block contents shared one limit of 256 MiB, and the request that did not fit was refused. 85
connections that each withheld the last byte of a 3 MiB body held all but 1 MiB for 30 s, and could then start again. While
testing that, a second path appeared: responses of `/v1/blocks/{height}/contents` that nobody reads held the same memory, for
the price of a request line each.

Only the chosen option was built; the others were rejected by calculation.

| option | verdict |
|---|---|
| A share per client address | Behind a proxy, the slow client and all others have one address. With IPv6, one client has many |
| A minimum upload rate | A client sends 3 MiB at once and then trickles, so its average rate is high. A rate per interval only shortens the 30 s, and refuses slow cellular links while memory is free |
| Evict the largest holder | 65,536 connections of 4 KiB fill the limit, and the largest holder is then an honest batch of 300 kB |
| **Evict the oldest body in transit** | To evict an upload that takes `t`, a client must send 256 MiB within `t`: 21 Gbit/s for 100 ms. That is a flood, not a slow client |

The pool owns the bytes in transit, so an eviction frees them at once, under the pool's lock. With a signal to the holder
instead, the new request would wait for another task, and memory could exceed the limit meanwhile. It costs one copy of each
response, in parts of 32 KiB.

Downloads have a pool of their own: in a shared one, a dozen requests for a full block would evict every upload. Complete
look-ups move there too, because they wait for low-priority threads. The bound on both together is therefore 512 MiB.
