# A gateway that was one block behind let a renamed file be paid again

- **Found by:** Two model testers. In a checked record, 2 of 125 renamed copies were paid again, each started 10 ms after the first run had ended.
- **Cause:** The run waited for a new block only if the account's proof was older than four slots. No age tells a lag of one block from a current gateway.
- **Fix:** A file without `--batch` always waits for a block from after its start before it compares its rows with the account's receipts.
- **Cost:** Such a file starts about two slots later. Single payments and named batches do not wait, so they remain in `other_name_is_invisible`. The service, npm and C make no such comparison.
- **Test:** `short_lag_hides_no_payment_of_a_renamed_file`, which failed before.
