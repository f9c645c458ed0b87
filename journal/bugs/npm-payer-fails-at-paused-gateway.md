# The npm payer failed at a gateway that had paused

**Found by.** The project's own records: `npm_package_pays_and_proves_the_result` failed once on a loaded machine, and its
output was lost.

**How it showed.** Load alone did not repeat it in 154 runs. Pausing processes with SIGSTOP showed three causes. Which of them
the lost run had is unknown.

| pause | failed runs | cause |
|---|--:|---|
| gateways, for 6 s | 40 of 41 | `signPayment` gave up after one silent or `not_caught_up` answer. |
| validators, for 3 s | 7 of 19 | A refused submission was repeated only in the gateway's next turn. Each turn fell into a pause, so the payment expired. |
| validators, for 3 s | 1 of 19 | The test audited a payment in its own block, whose account proof does not count it yet. |

**Fix.** `signPayment` repeats a round of gateways that had a temporary failure, for 60 s. `settlePayment` repeats a submission
at each poll while the answer is `not_caught_up`.
With the same pauses, 12 of 12 and 38 of 38 runs then passed. In those runs the test also repeated four of its own requests after a
temporary refusal. Those requests no longer depend on the cluster: the lying gateways replay recorded answers, the order of two
signatures replaces the wait for a block, and a new client's single request for a new asset uses a fixture in `verifier.test.js`.
On the cluster, `watchPayments` makes that request, and may report only `not_caught_up` or `no_answer`.

**Cost.** With a silent gateway and no other, `signPayment` fails after 60 s instead of 5 s.

**Test.** `pay-on-cluster.js`: "signs and submits although its gateway is at first not caught up".

**Wrong guess.** A term that ends during each of two catch-ups. Terms of 3 s never showed it. A request now catches up for as
long as that yields new sets, within one timeout: `verifier.test.js`, "repeats a catch-up while each yields a new set".
