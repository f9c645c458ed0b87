# A deposit was refused because another had the same amount

**Found by.** A model tester of issuers and governance.

**How it showed.** A mint expired, another deposit of 100 USD succeeded, and the rerun of the first said "may already be paid".

**Cause.** A mint has no reference, so the second deposit's looked like a retry of the first under another name.

**Fix.** Deposits, redemptions and payment requests are named by what is owed. Two such batches are never retries of each other,
and only an equal payment stops one.

**Test.** `deposits_of_one_amount_are_not_retries_of_each_other`.
