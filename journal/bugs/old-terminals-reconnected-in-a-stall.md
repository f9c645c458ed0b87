# Terminals of 0.1.0 reconnected twice a second in a stall

**Found by:** a model tester of earlier scripts.

**How it showed:** 500 terminals and 5 gateways made 1,118 connections a second.

**Cause:** Each gateway gave 200 immediate stale answers a second. That protects it from 60,000 terminals, but a small fleet uses
all of them.

**Fix:** The burst stays 200, and the sustained rate is 10 a second. The run with 500 terminals was not repeated.

**Cost:** Beyond the burst, terminals leave a stale gateway up to 4 s later.

**Test:** `lasting_stall_causes_few_immediate_failovers`.
