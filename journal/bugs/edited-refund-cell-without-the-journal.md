# An edited refund cell pays again without the journal

**Found by.** A review of the payer, as a known issue with an expected failure.

**How it shows.** A paid refund row whose `refund` cell was cleared or changed was paid again on another machine, or after 0.4.0 had paid it.

**Cause.** A refund's key is derived from its payment, so only the journal that sent it knew its file.

**Fix.** A named batch refuses a row with the recipient and amount of a refund whose file no journal of the machine knows. The service's refunds are exempt, and
so are those that precede the payment which the row refunds.

**Rejected.** A checksum of the file's name in the refund's deadline. It misses the refunds of 0.4.0, and two attempts would share a receipt ID.

**Cost.** Such a row needs `--allow-repeat` also if it is new. The journal has one more partial index, and a run reads its refunds.

**Test.** `edit_of_a_refund_cell_that_another_journal_or_release_0_4_has_paid_is_refused`, `refund_stops_no_row_that_cannot_be_its_edit`.

**npm, C and the relayer.** They pay no files.

**A model tester of the fix found two more.** A refund that another signer's journal had attributed to the file was exempt, but only the run's own journal was
searched for it. And 0.4.0's offline deadline at midnight passed for one of the service, so now only keys of under seven days are exempt. Tests:
`edit_of_a_refund_cell_that_another_signer_of_the_machine_has_paid_is_a_conflict`, `offline_refund_row_of_release_0_4_is_not_taken_for_a_refund_of_the_service`.

The tester also found that one old refund refused a monthly row for ever, and that a run under another name exempted a refund which it had only seen. Now only the
journal that sends a refund, or one `--allow-repeat`, exempts it: `refund_of_another_journal_stops_equal_rows_until_one_is_confirmed`.
