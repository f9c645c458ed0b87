# Firm quotes

## Problem

With 0.3.0, a remittance from USD to KES with a commission took three transfers and 6.0 s. With a frozen recipient, the sender lost 300 USD, the agent got 3 USD, and the payout failed.
A customer with 20.00 could not spend 20.00. Atomic compound transactions remove both causes, but `transaction join` needs two unsigned files, a join, two signatures and a submission.

## Options

None of the losing options was built.

| question | chosen | lost |
|---|---|---|
| Who signs first? | The dealer. Its signature makes the quote firm, and the customer needs one command. The dealer must then know the customer and the order's name. | The customer first: the dealer would hold a free option, and have to be online at the acceptance. |
| What does the file hold? | Terms, from which both sides build the transaction. | The transaction: the customer would have to rule out every harmful leg and key, such as `SetSigners` or the key of its payroll. |
| Whose key? | Only the customer's, in a namespace of its own. Quotes of several dealers for one order exclude each other. | A key of the dealer too: it would let the dealer revoke a firm quote. |
| After a failed leg? | The order is used up. Checks before signing make that rare. | Numbered parts, as in a batch: the dealer would have to read the customer's history to choose the number. |
| Who pays the fees? | The dealer, which also makes a quote without a payout a sponsorship. | The customer, who has none of the second asset. |

Two quotes of one order can give the customer identical receipts, with different payouts. So the result is read from a receipt of the dealer, whose ID follows from the transaction's.

A key signs for every party whose signer it is. A dishonest co-signer could name a shared account of the customer as the dealer. The acceptance therefore checks that the quote's own signatures reach that account's threshold.

The dealer chooses the expiry, and with it the deadline of the customer's key. A short deadline would let a second quote execute after the first one's key had expired. So the deadline is either the customer's own `--deadline`, or
seven days after the expiry, which no quote signed in the meantime can outlast.

Quotes, holds and transfers first had separate keys, so that a dealer's quote could not use up the key of a payout. A trial found the cost: `batch cancel` reported an order as cancelled, and its quote then executed.
The first fix added `--kind` and a check before signing. It left two double payments to an integrator who treats a key as the account's, and not as one endpoint's:
a fallback from an exchange without an answer to a payout under the same key, and a cancellation at `/v1/payouts` of a key that was sent to `/v1/exchanges`, followed by a new order. Repeating one request was always safe.

All kinds now share an account's names, and `--kind`, `OrderName` and that check are deleted. The worst that sharing allows is a `conflict`, and a customer sees the order's name before signing. The receipt of a hold shows the same transfer as a payment's,
so each payer also compares the result code. Names that start with `tilbury:` are refused in a quote, because refunds and deposits use them.

Fuzzing found that the map of maximum fees decoded in any order, which gave a quote several encodings. It is now a list, whose order the transaction checks.

## Result

On a local cluster with 750 ms slots, on a busy machine, `exchange quote` took 16 ms and `exchange accept` 1.5 s, as one transfer does. A rerun took 18 ms. These are single runs.
