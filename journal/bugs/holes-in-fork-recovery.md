# The first rewind after a fork missed three cases

- **Found by:** a model tester who was asked to break [that fix](recovered-consumer-skips-payments.md).
- **Symptom:** A skipped payment, a repeated payout, and an invoice that an unrelated payment seemed to have paid.
- **Cost:** One finality proof at each start. A gateway that does not serve it is not compared.
- **Later:** [pruned and skipped payments](pruned-fork-payment-hid-a-later-one.md).

| script | cause | fix | test |
|---|---|---|---|
| `unfrozen_bridge_skips_payment_after_fork` | A catch-up does not prove that it continues the stored block. | Each start compares that block, and freezes. | `bridge_that_has_seen_only_the_abandoned_fork_freezes_at_its_restart` |
| `rerun_batch_after_fork_is_paid_twice` | A rerun has another deadline, and so another ID. | An equal key and content parks it. It can also be a new order. | `rerun_of_an_abandoned_order_with_another_deadline_is_parked` |
| `invoice_of_abandoned_payment_stays_paid` | The invoice kept the reused sequence number. | It becomes `unknown`. | `recovered_till_renumbers_the_payment_of_an_invoice` |
