# The npm client discarded a conflict that an earlier state had verified

**Found by.** A model tester that read the connectors' fixes.

**How it showed.** A page with a rival block was refused as a gateway's error, and the client did not freeze.

**Cause.** If a concurrent call passes a page's anchor, the page is verified with the earlier state. The current state was
then restored without a look at the result.

**Fix.** The module merges the two states: it keeps a conflict, compares their headers, and continues with the higher.
Keeping the frozen earlier state instead would have lowered the finalized height.

**Cost.** None.

**Test.** `verifier.test.js`: "freezes on a conflict in a page whose anchor".
