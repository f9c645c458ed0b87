# Validators that all moved to new addresses found no peer

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After "Move a machine" on all four validators, each had no peer, beside a running gateway.
- **Cause:** Every address on the chain was stale, and `set-endpoint` needs a running chain. The procedure did not name `network.seeds`.
- **Fix:** It does now. The code is unchanged.
- **Test:** None in the project. The tester's run with a seed passed.
