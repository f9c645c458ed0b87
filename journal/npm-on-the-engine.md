# The npm payer runs the Rust engine

## Problem

The package had its own loop of 560 lines. It decided from denials whether a key of 0.5.0 was unused, had its own proof of expiry, and its own comparison of receipts. Each fix of the engine had to be made twice.

## Options

| option | result |
|---|---|
| Compile all of `tilbury-payer` to WebAssembly | It needs Tokio's timers and an HTTP client in the module, and a second transport beside the till's. |
| Rewrite the engine as a state machine of inputs and effects | The same interface as the chosen one, for a rewrite of a loop that a model has tested. |
| **Move the engine to `tilbury-orders`, and poll its futures in the module** | Chosen. Its `Chain` trait already had all I/O. Each call returns the runs' requests, and the next one brings the answers. |

The module still has no imports. The package answers with the JSON of receipts that the module has verified. Keeping verified receipts in the module instead would be stricter, but it cannot tell which ones
a run will ask for, so a long scan would keep them all.

The package keeps the transport: hedging, submission in pages, and the comparison of gateways. It also keeps the checks that tell two holds or quotes with one transfer apart, which are outside the engine in Rust too.
Signing stays a separate call, because programs store a signed payment before they settle it.

The module grows from 931 to 1,109 KB, which tills download too.

## What changed for programs

- Before the changeover, a UUIDv7 is submitted only with [the proof](upgrade-double-payments.md) that its key is unused.
- A UUIDv7 can be `expired`.
- A payment of 0.5.0 whose key has executed with equal content under another deadline is `paid`, where it was a `conflict`.
- `transaction` must be the payment's, even if it has already executed, because the engine reads its legs.

## Replaced tests

The mode of `searchGateways` for a check before a submission is deleted with its four cases; `before the changeover, a UUIDv7 is not submitted...` covers the accident. Three fixtures without a transaction have one now.
An attempt that is signed after the first has executed, at a gateway that hides keys, was `unknown` and is `paid`.
