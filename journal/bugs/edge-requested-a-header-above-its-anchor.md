# An edge ended a subscription with `malformed_request`

**Found by.** `through_edge::multiplexing::random_additions_and_removals_yield_each_receipt_once`, in one of eight runs on a loaded machine.

**How it showed.** "height 10 is above anchor_height 9", with commit certificates.

**Cause.** A new finalized block raises the committed tip first. A task that this woke read the old finalized tip, and asked for a higher header against it.

**Fix.** Unless the header is in memory, the edge waits for the finalized tip.

**Test.** That test. The window is between two statements, so no test forces it.
