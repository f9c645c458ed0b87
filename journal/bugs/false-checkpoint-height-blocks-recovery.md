# A checkpoint with the height 2^40 made a terminal unrecoverable

- **Found by:** a model tester who wrote none of the product: `rotation/false_height_makes_terminal_unrecoverable`.
- **Symptom:** After an expired terminal imported a leaked delegate's file, every true checkpoint was "not above finalized height 1099511627776".
- **Cause:** The clock bounded the header's slot, and nothing bounded its height.
- **Fix:** `verify_signature` refuses a height above the slot, so clients, npm, C, gateways and nodes share the rule. A stored state with such a header counts
  as new at an import, and the default state restarts by itself.
- **Limit:** A false height up to the slot delays a recovery until the chain reaches it, by the number of slots that had no block.
- **Tests:** `refuses_a_height_above_the_slot_and_replaces_a_state_that_has_one`.
