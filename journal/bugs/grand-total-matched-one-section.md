# A grand total of only the last section was accepted

**Found by.** A model tester of the clients.

**How it showed.** A dry run listed more than the file's `Grand total`.

**Cause.** Every total could be that of the file or of its section.

**Fix.** A grand total must be the file's.

**Test.** `total_must_equal_the_sum_of_its_section_or_of_the_file`.
