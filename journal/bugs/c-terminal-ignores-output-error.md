# The C example passed every payment when its output failed

- **Found by:** a model that compared the connectors with the fixes of the Rust clients.
- **Symptom:** With its output on a full disk, it stored each payment as processed, printed none, and kept running.
- **Cause:** It ignored the result of `fflush`.
- **Fix:** It exits, and names the sequence numbers that it could not print.
- **Cost:** None. The example still stores before it prints, so it does not print those payments again.
- **Wrong guess:** That `fflush` reports every failure. A model tester showed that line-buffered output also needs `ferror`.
- **Test:** `scripts/check-c-library`.
