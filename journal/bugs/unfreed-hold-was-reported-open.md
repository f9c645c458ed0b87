# A hold past its expiry was reported as open

- **Found by:** a model tester of the core, who wrote none of the product.
- **Symptom:** When many holds expired together, `hold show` printed `open` for some from a current block after their expiry. No capture
  could succeed.
- **Cause:** A block frees a limited number of holds, and the client took the record's presence for the status.
- **Fix:** A record under a block whose time is after the expiry has the status `expired`.
- **Cost:** None.
- **Test:** `hold_that_waits_to_be_freed_after_its_expiry_is_not_open`, which got `Open` before.
