# With a clock that was ahead, the C example accepted a position that was too high

- **Found by:** A model, by trying [the Rust bug](wrong-clock-misdated-a-start.md) on the example.
- **Symptom:** It never refuted that position. By reading, it then skipped the payments below it without an error.
- **Cause:** Only the local clock dated its start.
- **Fix:** As in Rust and npm, the gateways' time counts if all their clocks are on one side of the local one.
- **Test:** `scripts/check-c-library`, with `fast-clock-terminal`, which failed before.
