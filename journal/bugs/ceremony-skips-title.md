# A ceremony skips the title "in thousands"

**Found by.** Reading; it was a documented limit.

**How it shows.** The genesis had a thousandth of each balance.

**Cause.** The payment file's reader skips titles under a control total, which a ceremony lacks.

**Fix.** A ceremony refuses a title, and text beside a total.

**Cost.** The coordinator deletes such rows.

**Test.** `refuses_a_title_above_the_balances`.
