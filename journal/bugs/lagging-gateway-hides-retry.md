# A lagging gateway turns a paid retry into `failed`

**Found by.** Model testers who wrote none of the product: `repro/open/` leads/service_reports_paid_order_as_failed and
npm_reports_paid_order_as_failed.

**How it shows.** The service and `transfer --no-retry` reported the first key's failure.

**Cause.** The denial of the next key came from before the question.

**Fix.** An earlier failure is reported only after a present block. Requiring every gateway's denial was not chosen, because one outage
would then hide all failures.

**Cost.** A repeated `failed` waits for a present block.

**Test.** `lagging_gateway_does_not_hide_the_retry_of_a_failure`.
