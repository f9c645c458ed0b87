# The C library's interface

| option | verdict |
|---|---|
| the WebAssembly module's interface: a method name in, JSON out | no new Rust code, but firmware would parse JSON and check the recipient, lane, result and sequence number itself. A terminal that forgets one check releases goods for another's payment |
| the whole SDK, with its connections and its database | Tokio, TLS and SQLite in firmware that has its own |
| **typed functions without I/O, of which one returns only the lane's next payments** | the firmware supplies transport and storage, and cannot misread a receipt |

`no_std` with a fixed arena was the first plan for bounded memory. But a panic or a full arena could then only stop the device,
and Cortex-A5 terminals run Linux. With the standard library and unwinding, a panic is an error code. Memory is bounded by
the input limit instead, and the test's peak is 47 KB. The standard library makes the shared ARMv7 library 1.1 MB.

Each verification works on a copy of the client, which shares the validator sets and costs under 1 KB. So a page whose
third proof is forged, a null output pointer and a panic all leave the client as it was, with one piece of code.

Pointers to single values are `Option<&T>`. It has the ABI of a pointer, and leaves two `unsafe` helpers in the crate, for buffers.
