# A new till whose clock was ahead exited at its first payment

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** It reported older payments on a lane that had none.
- **Cause:** It waited for a block after its creation by the local clock.
- **Fix:** Advancing audits with a counter of 0 confirm a database that awaits no payment. Using the estimated time for every
  database was rejected: lagging gateways could then make a bridge's copy pay again.
- **Cost:** A bridge, or a till that opens an invoice in its first seconds, still needs `--first-sequence 1` with such a clock.
- **Test:** `new_till_whose_clock_is_ahead_takes_its_first_payment`.
