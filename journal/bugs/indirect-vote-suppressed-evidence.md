# An indirect vote hid a double vote

**Found by** a model tester who wrote none of the product: `validators/indirect_vote_suppresses_evidence`.

**How it showed.** A seat first sent a vote whose target had its source's height, and was not slashed for a double vote from that source.

**Cause.** The witness keeps one vote per source height, and assumed that any two differing ones conflict.

**Fix.** Indirect votes have a list of their own.

**Cost.** Up to 8 more statements per Byzantine seat.

**Test.** `indirect_vote_hides_no_double_vote_from_its_source`.

**Wrong guesses and rejected options.** Dropping indirect votes would lose the evidence of surround votes. With the target height in the key, eight of
them would evict the real vote.
