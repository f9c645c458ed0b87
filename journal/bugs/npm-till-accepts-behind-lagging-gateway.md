# An npm till accepted a refunded payment behind a lagging gateway

**Found by.** A model tester that attacked the connectors' fixes.

**Trigger.** The till restarts while one gateway lags by 25 s and the other is down.

**Cause.** The new clock took the lag for its own error once the other gateway had merely failed, so an old audit counted as
current.

**Fix and cost.** Below the local clock, an acceptance needs an audit from every gateway. So a till with a fast clock accepts
nothing while a gateway is down. If all gateways lag from the start, the bug remains.

**Test.** `till.test.js`: "a lagging gateway proves nothing for an acceptance".
