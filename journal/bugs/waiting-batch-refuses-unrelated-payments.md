# A batch that once waited is refused for unrelated payments (open)

**Found by.** Model testers of the payer.

**How it shows.** A batch was refused for funds, or built with `--unsigned`. It then needs `--allow-repeat` in two cases in which no row is paid:
another machine pays another recipient the same amount and reference, or a row that is appended later resembles a single payment since that refusal.

**Cause.** A receipt does not name its batch, and a start marker does not list the rows that were waiting.

**Rejected fixes.** Exempting foreign receipts paid a row twice, and was undone. Dropping the marker once the batch has paid was not built: a file
that is shortened to fit the balance and later restored would repeat a row that was paid singly in between.

**Tests.** `known_issue_payroll_of_another_machine_stops_a_waiting_batch`, `known_issue_old_refusal_stops_an_appended_row`.
