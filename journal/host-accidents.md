# A node and its host: logs, descriptors, name servers and replayed hellos

Each of these stopped a healthy node. `operations/host_conditions.rs` and the tests of `tilbury-network` reproduce them.

## A hello that cannot be replayed

A validator's hello was its vote key's signature of its network key. Whoever held a replaced network key could present that
public hello, and the validator took it for a second process with its vote key.

| option | cost per reconnection | verdict |
|---|---|---|
| the vote key signs each TLS session | 0.27 ms to sign and 0.9 ms to verify, at both ends | a healed partition of 45 needs about 1,000 sessions at once, and reconnection is on the path to resumed finality |
| accept only the network key that the chain records | none | a node that is behind does not know it yet |
| **the vote key signs a key of the process once, and that key signs each session** | about 40 µs at each end; the pairing is cached | the process key also replaces the random process ID |

The costs are the libraries' figures, not a measurement of the mesh. The vote key signs a hash of both keys. Signing the process key
itself would not do: the old statement has the same form, so the old network key could pose as a process key.

## Descriptors

A limit per listener is not enough, because the limits add up to more than a host's 1,024: 512 handshakes, 256 other peers with
three connections each, and the dials. Deriving every limit from the host's would need one budget across three crates. POSIX
assigns the lowest free descriptor, so a socket's own number tells how many are in use. A socket among the highest 256 is closed at once.

The admin listener closes its oldest connection instead of refusing a new one. With refusal, the client that leaks would lock out
the health check, and an orchestrator would then kill the node.

## Logs

A bounded queue that drops lines keeps a blocked standard error out of consensus. That alone still left a process that could not
exit: the writer's thread holds the lock of standard error, and both the last error message and a panic's message wait for it. So
an ending process exits after at most 5 s, whatever it is still trying to print.

## Name servers

The resolver needs 5 s to give up on a dead name server, and shared the dial's 4 s. Giving it its own time connects the node, but
every later reconnection would take 5 s too, against the promise of 3 s. A dial therefore uses the previous result, and refreshes it
in the background. After a change of address, one dial goes to the old one.
