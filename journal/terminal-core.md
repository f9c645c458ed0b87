# One crate decides for three terminals

## Problem

The Rust terminal, the npm till and the C example each had rules for time, audits, gaps and the start, and the first two for invoices. A fix reached
one of them: the Rust terminal released the capture of a hold, and the npm till parked it. Reading them side by side gave these differences.

| case | difference | kept |
|---|---|---|
| a capture that names no invoice | Rust releases, npm parks | Rust: only the merchant's key can capture |
| an invoice reference that is not UTF-8 | `unknown_invoice` in Rust, `no_invoice_reference` in npm | Rust: it has one |
| the usual and the highest age of a block | Rust counts slots; npm had 1.5 s and 8 s, C 30 s | Rust: with 5 s slots npm found every gateway stale, and with 250 ms its invoices were 1 s too long |
| the time of the start | npm adds the chain's slot, C added 750 ms | npm: with 250 ms slots, C could date a payment just after its start before it, and skip it |
| an acceptance's margin of 1 s | Rust adds it to the later of both clocks, npm to the local one | Rust: the estimate is a lower bound |
| `unknown` in a stall | Rust 9.5 s after the last current audit, npm 9.5 s after the last new block | Rust, as documented; `unpaid_until_ms` is true in both |
| a short page in a backlog | npm allows one, C none | npm: a page ends early before a pruned range |
| a suspension | npm's monotonic clock can stop, Rust's counts on | both, by `stops_in_suspension` |
| old blocks that advance | npm first asks every gateway, Rust does not | npm, as `AuditAge::OldAtOneGateway` |

## Options

1. **One state machine that also emits the requests.** Not built. Rust gets pushed blocks on two connections, and shares SQLite with other processes;
   the others poll, and own their state. A core that owned the state would need a storage interface across WebAssembly and C.
2. **Pure functions and small state values**, chosen. Drivers keep transport and storage, so no stored format changes. JavaScript passes JSON and holds the
   state, so there are no handles to free.

The cost: `verifier.wasm` grew from 566 to 675 KB (202 to 238 KB with gzip), and an npm sale takes 0.1 ms more. The source grew too, because the two
bindings are longer than the copies that they replace.

The clock is Rust's, with npm's handling of suspensions. Its floor of one slot after a block would shorten the invoices of a till that polls, whose
blocks are a slot older, hence `polling_delay_ms`. The existing scenarios of all three passed with their assertions unchanged, as did 150 seeds of the
npm till's fault test. `shared-rules.test.js` fails on the old package for the first three rows. The row of C's start is from reading its code.

## Not shared

- The Rust terminal's start check, which also dates copied databases, and its audit schedule for pushed blocks.
- The tables that attach a found refund to its payment. Which receipts remain to be examined is `RefundSearch` in the core.

## A first gateway that lags

Old blocks that advance look like a local clock that is ahead, so a terminal that had seen only a lagging gateway took that gateway's time, and shortened its invoices by the lag.
The Rust terminal already asked every gateway for its newest block at a database's first start. It now also does so whenever its first audit is old, and passes `OldAtOneGateway` until all have answered or timed out.
Their blocks are a lower bound of the time from then on. Asking at every stall lost, because all terminals would then query all gateways at once.

## Holds and quotes

Requests and quotes moved from the SDK to `tilbury-offer`, which has no I/O, and the verdict on a hold's proofs is in the core. The WebAssembly module grew from 675 to 823 KB; it now verifies a dealer's Ed25519 signatures.
It leaves out the Unicode tables, because JavaScript normalizes references itself, and the C library accepts only ASCII references.
