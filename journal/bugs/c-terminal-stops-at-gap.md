# The C example waited for ever at a payment that no gateway retains

**Found by.** A model tester that attacked the connectors' fixes.

**How it showed.** After payment 1 was pruned, the terminal never printed payment 2. It made no audit either, so its state
would have expired.

**Cause.** The example stored one sequence number and no gaps.

**Fix.** After every gateway has failed, it asks for the next retained range. It stores a gap only with a verified later
payment, so an unverified answer moves nothing. It searches all gateways for its gaps. A state file without gaps has the
earlier format; the earlier program refuses one with gaps as damaged.

**Cost.** 1 KB for at most 64 gaps. The search shares the only thread, so its interval doubles up to 11 minutes.

**Test.** `scripts/check-c-library`: two gaps around a retained payment, which a second gateway fills after a restart.
