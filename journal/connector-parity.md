# Which bugs of the Rust clients the connectors share

npm, the C example and the relayer have their own I/O, so each fix of a Rust client since 0.4.0 is tried on them. The names are files in `bugs/`. "Had it" means
that it is fixed. "Read" means that the code was compared, and no test was written. Quoted tests are in `packages/verifier/test`. A fix in `tilbury-light`
reaches all three, because they link that crate.

| bugs | npm | C | relayer | shown by |
|---|---|---|---|---|
| `holes-in-published-positions`, `load-balancer-hid-rollback`, `refused-token-ended-rollback-check`, `rollback-forgot-a-cancellation`, `transient-proxy-error-ended-rollback-check` | [had them](bugs/connectors-ended-rollback-check-early.md), [twice](bugs/refusal-ended-rollback-check-of-connectors.md) | had them | no position | `till-rollback.test.js`, `check-c-library` |
| `clones-behind-edges-both-paid`, `claims-and-clones-behind-load-balancers`, `disk-rollback-repeats-payouts`, `announced-payment-was-skipped` | [had them](bugs/npm-till-copies-both-release.md), [twice](bugs/npm-till-skipped-a-counter.md) | [had them](bugs/c-terminal-copies-both-print.md) | no: the contract has the only counter | `till-rollback.test.js`, `check-c-library`, `evm_forged_replayed...` |
| `second-till-releases-same-payment` | [had it](bugs/second-npm-till-releases-same-payment.md) | **has it**: `init` takes the operator's number as a takeover | as above | `till-rollback.test.js`, `known_issue_two_c_terminals...` |
| `replaced-consumer-restarted`, `holes-in-claims`, `previous-bridge-on-another-machine` | **has them**: it reads no claims | **has them** | as above | `known_issue_two_npm_tills...`, `known_issue_two_c_terminals...` |
| `restored-till-releases-cancelled-invoice`, `restored-till-releases-split-invoice`, `refused-backup-stops-its-original` | [had the first two](bugs/restored-npm-till-releases-again.md), and refuses no backup | no invoices | no position | `till-storage.test.js` |
| `recovered-consumer-skips-payments`, `pruned-fork-payment-hid-a-later-one` | [had them](bugs/recovered-npm-till-skips-payments.md) | [had them](bugs/recovered-c-terminal-skips-payments.md) | [had the first](bugs/recovered-contract-skips-payments.md) | `till-fork.test.js`, `check-forks.js`, `evm_random_calls...` |
| `holes-in-fork-recovery` | [had two of three](bugs/npm-rewind-mismatched-payments.md) | had the first | no: it compares the contract's block in each step | `till-fork.test.js`, `till-parity.test.js`, `check-forks.js`, `evm_relayer_freezes_a_contract_whose_block_no_gateway_has` |
| `terminal-compared-no-gateways`, `queries-compared-no-gateways`, `client-moves-to-a-distant-fork` | [had them](bugs/connectors-missed-forks.md), [twice](bugs/one-error-hid-a-fork-from-connectors.md) | had them | no | `verifier.test.js`, `check-forks.js`, `evm_relayer_freezes_an_idle_contract...` |
| `slow-page-bypassed-cross-check`, `slow-gateway-was-never-compared-again`, `hold-webhook-had-its-own-loop` | no: the source is a parameter, and a slow gateway is compared in the background | no: it asks every gateway for each page | no | `evm_relayer_pays_nothing_from_a_gateway_that_evades...`; others read |
| `wrong-clock-misdated-a-start` | had it | [had it](bugs/c-terminal-ignored-gateway-clocks.md) | no position | `till.test.js`, `check-c-library` |
| `stranger-stopped-a-consumer` | **has it** at the first start after an upgrade | **has it** likewise | no position | `known_issue_stranger_parks...`, `check-c-library`: "has no secret" |
| `proxy-clock-stopped-a-new-consumer` | had it | reads `tilbury-time` too | no position | "a gateway's own time counts ..."; C read |
| `gateway-lag-was-taken-for-clock-error`, `fast-clock-at-a-start-extended-invoices` | had them, and calls the Rust rule | no invoices | no invoices | "the only gateway's lag is not taken ...", "a clock that starts 6 s ahead ..." |
| `slow-clock-misleads-feed`, `lagging-gateway-passed-as-present`, `failover-returned-an-outdated-balance` | no for a position or an acceptance. A gateway that lags can make `signPayment` refuse a new asset | no | no: it pays only what is proven | "a lagging gateway does not stop a new client ...", `check-c-library` |
| `payment-after-subscribed-stops-terminal` | no for a generated reference; another is parked | no: it dates no payment | likewise | `till-parity.test.js` |
| `stall-delayed-failover` | no | no: it leaves a gateway at each old audit | no: it asks all in each step | `till-parity.test.js`; others read |
| `refund-of-accepted-payment-is-late` | no | no refunds | no refunds | `till-parity.test.js` |
| `silent-gateway-blocks-acceptance` | [had it](bugs/hung-gateway-starves-npm-refund-search.md) | no refunds | no refunds | `till-faults.test.js` |
| `silent-gateway-held-queries`, `one-timeout-used-up-the-retries` | a silent first gateway delays each signing by 5 s; it retries for 60 s | waits 10 s for a silent gateway, and never gives up | never gives up | "gateways that never answer keep no payment ..."; others read |
| `unfreed-hold-was-reported-open` | [the payer had it](bugs/npm-payer-reports-expired-hold-as-held.md) | no | no holds | `holder_proof_shows_no_holder_after_the_expiry` |
| `suspended-pump-took-ended-hold-as-open`, `ended-hold-is-reported-held`, `hold-rerun-reports-never-executed` | no: a placement needs a block after the call | [after a restart](bugs/restarted-c-terminal-accepts-earlier-hold-proof.md) | no holds | `remit-on-cluster.js`, `restart.rs` |
| `placed-hold-was-reported-as-absent`, `open-spare-gateway-made-holds-forbidden`, `restricted-gateway-causes-wrong-codes` | [had it behind a load balancer](bugs/lagging-backend-expired-npm-hold-request.md) | no such result | no holds | `restricted-hold.test.js` |
| `one-denial-counted-as-absence`, `false-denial-repeats-order`, `one-false-denial-hid-a-capture`, `service-trusts-fastest-key-lookup`, `lagging-gateway-hides-retry` | [had them](bugs/npm-takes-denial-for-absence.md) | concludes nothing from a denial | likewise | `denials.test.js`, `pay-on-cluster.js` |
| `old-chain-had-no-complete-key-denial` | [had it with a slow clock](bugs/npm-slow-clock-needed-every-gateway.md) | sends nothing | sends nothing | `denials.test.js` |
| `one-failed-request-made-a-gap`, `early-empty-page-confirmed-a-gap`, `absent-gateway-blocks-gaps-behind-edge` | only the last: it asks for each gap again | likewise | passes no gap | "continues after a pruned payment", "passes a gap behind an edge ...", `check-c-library` |
| `first-gateway-chooses-the-checkpoint` | had it | imports only its caller's file | likewise | "adopts the highest checkpoint only if ..." |
| `import-pins-replaced-operator-key`, `sink-bridge-keeps-leaked-operator-key` | no | no: only an explicit call sets the key | no such key | "does not pin a replaced operator key again", `check-c-library` |
| `capture-settles-invoice` | calls the Rust rule | no invoices | no invoices | `shared-rules.test.js` |
| `export-repeats-batch-and-deposit`, `export-hides-paid-order`, `holds-and-quotes-ignore-earlier-payments` | [had them](bugs/npm-repays-order-after-export.md) | sends nothing | sends nothing | `exported-chain.test.js` |
| `refused-quote-is-reported-paid` | [had it](bugs/npm-reports-refused-quote-as-paid.md) | sends nothing | sends nothing | `remit-on-cluster.js` |
| `quote-signature-spends-shared-account` | [had it](bugs/npm-quote-trusts-first-controls.md) | sends nothing | sends nothing | `remit-on-cluster.js` |
| `stale-audit-repeats-quote` | no: that needs a quote without a deadline, which it refuses | sends nothing | sends nothing | read |
| `service-reports-other-receipt`, `service-reports-part-of-command-batch`, `cancellations-interfere`, `cancellation-at-the-deadline`, `pruned-payment-is-reported-cancelled` | no: another content or deadline is a `conflict` | sends nothing | sends nothing | "a key pays once across concurrent attempts ..."; cancellations read |
| `final-failure-is-retried`, `midnight-deadline-failure-is-retried`, `deadline-resembles-a-default-one` | it retries nothing, but a command [can retry its orders](bugs/deadline-resembles-a-default-one.md) | sends nothing | sends nothing | "a failed key has the result of the command line's retry ..." |
| `passed-deadline-hides-a-pruned-payout`, `local-clock-expires-executed-order`, `refused-hold-is-reported-failed`, `refusal-with-transaction-in-flight`, `refused-transaction-is-built-again`, `pruned-key-ignores-timeout` | no: a keyed payment without a receipt is `unknown` at its timeout | sends nothing | sends nothing | "a lying gateway makes no payment appear paid or expired"; keys read |
| `service-pays-high-fee-after-outage` | no: a payment expires within the notice of a fee | sends nothing | sends nothing | read |

## Functions that no connector has

These bugs have no test there, because no code could show them.

| function | bugs |
|---|---|
| Payment files, their rows and their notation | `abbreviation-point-was-decimal-point`, `allow-repeat-confirms-unnamed-rows`, `do-not-pay-note-needed-no-total`, `edited-refund-cell-without-the-journal`, `edited-refund-row-pays-twice`, `holder-file-ignored-status`, `other-currency-chose-separator`, `quota-expires-rest-of-file`, `removed-failed-row-blocks-file`, `renamed-file-repeats-row-as-refund`, `renamed-file-with-deadline-pays-twice`, `rich-text-strikethrough-was-paid`, `text-formula-became-partner-address`, `title-asset-was-paid-in-another`, `unnamed-first-column-hid-status` |
| Journals, batches and their cancellation | `accepted-gap-repays-old-batch`, `cancel-misses-batch-of-earlier-release`, `cancellation-misses-refund-of-0-4`, `cancelled-batch-pays-refund-rows`, `deadline-order-hides-recent-payment`, `due-batch-retries-failed-exchange`, `interrupted-exchange-is-repeated`, `journal-lock-starves-commands`, `killed-run-leaves-no-due-rows`, `lost-journal-repeats-unnamed-payment`, `outage-hides-row-paid-by-hand`, `outage-makes-last-month-a-repeat`, `outdated-journal-of-an-exported-chain`, `pruned-history-stops-file-with-deadline`, `skipped-key-pays-row-twice` |
| Offline signing | `executed-join-is-reported-unexecuted`, `joined-file-is-never-resent`, `later-key-passes-the-check-of-a-batch`, `resubmitted-holder-file-reports-conflict`, `signed-file-without-a-batch-is-irrevocable`, `signer-is-not-shown-key-or-reference-kind` |
| Actions of issuers, validators and the authority | `concurrent-upgrade-fails`, `corrected-deposit-pays-without-mint`, `deposit-repeats-after-hand-over`, `hand-over-to-small-order-key`, `interrupted-freeze-hides-later-freeze`, `lagging-gateway-hides-superseded-freeze`, `other-opaque-action-is-reported-done`, `overlapping-actions-share-a-receipt`, `signer-change-hides-its-receipt` |
| Sending captures and refunds, creating secrets, and paying requests for invoices | `archive-outage-blocked-captures`, `full-key-quota-blocks-capture`, `hold-secret-protects-nothing`, `repeated-capture-cost-a-fee`, `service-refunds-payment-twice`, `two-customers-paid-an-invoice-without-expiry` |
| The service's server and its subscriptions | `feed-needed-websockets`, `hold-reads-starve-service`, `service-behind-nginx-and-http2`, `token-outage-disables-service`, `unknown-receipts-starve-service` |
| Sinks, markers and webhooks | `asynchronous-commit-loses-payouts`, `bridge-start-during-restore`, `converted-listing-refused-its-till`, `exported-hold-repeats-webhook-id`, `hold-events-lost-in-endpoint-outage`, `low-first-sequence-repeats-payout`, `new-sink-bridge-exits-without-gateway`, `ordinary-postgres-errors-end-bridges`, `partitioned-bridge-keeps-cursor-lock`, `previous-bridge-restarts-beside-sink`, `pruned-hold-notice-was-never-refilled`, `sink-timeouts-leak-connections` |
| Statements, available balances and renewed proofs | `exported-holds-were-reported-available`, `lagging-backend-failed-a-balance`, `lagging-backend-hid-a-hold`, `old-governance-proof-cannot-be-verified`, `unlisted-validator-had-wrong-balances` |
