# `########` was a partner address

**Found by.** A model tester of the clients.

**How it showed.** A dry run accepted what a spreadsheet exports for a value that it cannot display.

**Cause.** It does not have the form of a formula's error.

**Fix.** It is refused as one.

**Test.** `error_of_any_spreadsheet_is_no_reference`.
