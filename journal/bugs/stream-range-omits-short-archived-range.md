# `/v1/stream-range` omitted a short range between two gaps of the archive

**Found by.** Its author, who documented it as a limit. A client skips what that answer omits, so it could lose retained payments.

**How it showed.** A test: 64 archived receipts of 27,648 were not listed.

**Cause.** The index cannot tell on which side of a miss the receipts are, and the search ended after one sample of 17 keys.

**Fix.** While no receipt of such a range is found, the search refines its sample wherever that range can be, until it has probed every key.

**Cost.** If the stream has no receipt in that range, it takes one probe per 64 missing receipts. A long stream can then exceed the timeout, and gets
`overloaded` instead of a guess.

**Test.** `short_sequence_range_between_two_gaps_is_found`.
