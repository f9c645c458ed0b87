# Idempotency keys in the npm payer

## Problem

`signPayment` spread its options into the fields of `buildPayment`, and then overwrote `salt` and `validUntilMs`. Its error for an unknown option listed both as
accepted, so an integrator passed a fixed salt as an idempotency key, and two equal calls paid twice.

## Options

| option | result |
|---|---|
| Honour the caller's salt and expiry | Equal bytes execute once, but only for 4 minutes, and another amount pays again. |
| Port the Rust payer's journal | A second implementation of the history rules, and storage that a browser lacks. |
| **A key with the caller's deadline** | No state. The ledger decides, and the key equals that of `transfer --batch --deadline --no-retry`. |

`signPayment` now has its own list of options, and refuses the rest.

## A keyed payment is never `expired`

That status promises that signing anew is safe. The audit covers the sender's receipts since this attempt was signed, and an earlier attempt precedes them. If every
gateway hides or has pruned its receipt, the audit finds nothing although the order is paid. So the result is `unknown`, and a new attempt with the same key is safe.

## Replaced operator keys

An outdated program could pin a leaked `operatorKey` again, because the state held only the current key. The state now lists the replaced keys before the light
client's bytes. A state without any keeps its released format, which the command line and the C library read too.
