# Receipts that 0.2.0 had only imported escaped the fork check

- **Found by:** the project's own records, after a model tester's reading.
- **Symptom:** A gateway started with the receipts of another fork, if 0.2.0 had imported them, and had executed no block that differs.
- **Cause:** Version 0.2.0 records no block ID, so the check compares the roots of the newest receipts with the node's headers. It read them only from
  the executed store.
- **Fix:** It also reads them from every import, above any recorded ID.
- **Cost:** The first start after the upgrade reads up to 4,096 more block records per import.
- **Wrong guess:** The first fix read only blocks above those of the executed store. But a root, unlike a block ID, covers no earlier block, and empty blocks have
  one root on both forks. A model tester's gateway passed with 78 abandoned transfers.
- **Tests:** `equal_executed_blocks_do_not_confirm_imports_of_an_earlier_release`,
  `imported_receipts_of_another_fork_are_refused_without_executed_ones`.
