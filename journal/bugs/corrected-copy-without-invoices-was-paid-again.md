# A corrected copy without invoices was paid again

**Found by.** A model tester of the fixed payer.

**How it showed.** A paid file was renamed, and every amount was corrected. With partner addresses, 852 USD arrived instead of 406. Rows
without a reference were paid again too, and so were rows with one amount and reference whose recipients had all changed.

**Cause.** A match in the *smaller* of two batches makes a copy, so that a part of a paid file is refused. At that threshold, a match of the
recipient alone would refuse every small file to a known recipient. Such matches were therefore not counted at all.

**Fix.** `payer/corrected_copies.rs` counts them at a threshold of their own. It pairs rows and payments one to one, and refuses a file without
`--batch` if the pairs are most rows of the *larger* batch. A bonus for half of the staff is paid, and so is a file after a single payment.

**Cost.** The next period's wages without references cannot be told from such a copy, and now need `--batch`.
Without the journal, all earlier payments count as one batch. We accept that,
because the refusal sends nothing and names the option, and one unchanged row has always stopped such a file.

**Test.** `corrected_copy_without_matching_invoices_is_refused_until_it_is_named`,
`file_without_references_is_a_copy_only_if_most_rows_of_both_batches_pair`.

**A model tester of the fix found more.** A paid file that was extended in place could reach the threshold, and the error's only advice, a new
`--batch`, paid its first rows again. A file that has sent a row is now exempt, and the error names `--allow-repeat`:
`file_without_references_that_is_extended_in_place_is_no_copy`. A batch's size also
[counted superseded rows](extended-copy-of-corrected-file-was-paid-again.md).

**Still open.** [Rows with one amount and reference whose recipients have all changed](corrected-copy-with-only-new-recipients-is-paid.md).
