# An npm till accepted a refunded payment behind lagging gateways

**Found by.** A model tester that attacked the connectors' fixes.

**How it showed.** A till started while its gateways lagged by 25 s, or while one did and the other was down. It accepted a
payment whose refund was final. In a scripted lane, a clock that was behind had the same effect with one lagging gateway
beside a healthy one.

**Cause.** An acceptance needed an audit at the estimated time of the chain. That estimate takes a steady lag for an error of
the local clock, and a slow clock makes a lagging gateway look current.

**Fix.** The audited block must follow three times: the local clock at the call plus 1 s, the estimate, and the newest block
that any gateway proves within 3 s. The watcher also leaves a gateway that is 8 s behind a block that it has verified.

**Cost.** One more account proof per gateway and acceptance. A clock that is ahead delays an acceptance by as much, and
beyond the timeout prevents it.

**Open.** Let every gateway deliver each message d seconds late. The till receives the same bytes at the same readings of its clocks
as in a world without delay, d seconds earlier, in which its clock is d further ahead. The two worlds need different answers:

| clock, if all gateways lag by d | right answer | the equal world without lag | right answer |
|---|---|---|---|
| d behind | refuse a payment that was just refunded | correct clock, no refund | accept it |
| d behind | keep a new client's position | correct clock, position too high | stop |
| correct | expire invoices by the local clock | clock d ahead | expire them by the blocks |
| correct | keep a new client's position | clock d ahead, position too high | stop |

A gateway's own clock, as in the `Date` header, does not separate them: it is unsigned, and is delayed too. A gateway that knows of
its lag already answers `not_caught_up`. Waiting out the largest tolerated clock error of 60 s would delay every acceptance by as
much, and lagging gateways hide a larger error. Only a fresh value in a final block proves the present, and a till has no key to
send one.

**Test.** `till.test.js`: "gateways that all lag from the start prove nothing" and "a clock that is behind hides no refund".
The remainder is "limit: a till whose clock and gateways all lag accepts a payment that was just refunded".

**Wrong guess.** The first fix trusted the estimate once every gateway had answered, to keep a fast clock working. The two
causes cannot be told apart, but only one of the two errors loses money.
