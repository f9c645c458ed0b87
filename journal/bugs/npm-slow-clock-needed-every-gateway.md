# With a slow clock and a stopped spare gateway, the npm payer sent no keyed payment

- **Found by:** A model, by trying [the Rust bug](old-chain-had-no-complete-key-denial.md) on the package.
- **Symptom:** By reading: on a chain older than 15 days, a clock that is a few slots behind made every denial of a key incomplete.
- **Cause:** A gateway counts a key's lifetime from its own block, whose height the payer estimated with the local clock.
- **Fix:** A current denial of that many blocks is complete.
- **Test:** `denials.test.js`: "a check at the gateways later,failing", which failed before.
- **Elsewhere:** C and the relayer look up no keys.
