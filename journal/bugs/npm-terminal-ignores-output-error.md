# The npm example stored payments that it could not print

- **Found by:** trying [the C example's bug](c-terminal-ignores-output-error.md) on the npm package.
- **Symptom:** With its output on a full disk, `examples/terminal.js` kept running, and stored each payment as processed without reporting it.
- **Cause:** `console.log` ignores errors.
- **Fix:** The example awaits each write, and exits with the sequence numbers of a failed one.
- **Cost:** A blocked output delays later payments.
- **Test:** `verifier.test.js`: "the terminal example exits if it cannot print a payment".
