# A reference that showed `2027-01` was sent as `2027-01-01`

**Found by.** A model tester of the clients.

**How it showed.** A time became `1899-12-31`, and the text format `"INV-"@` was dropped.

**Cause.** Only the formats of numbers were read. The sheet's name, such as `Payroll EUR`, was not read either.

**Fix.** A time, a partial date and extended text are refused in the columns of a payment. The sheet's name is checked as a
title.

**Test.** `date_or_text_is_a_reference_only_if_its_format_shows_all_of_it_and_no_more`, `name_of_the_sheet_is_a_title`.
