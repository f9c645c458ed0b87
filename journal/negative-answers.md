# Absent, pruned and present

## Problem

Clients verified what exists, and guessed the rest. 24 reproductions had one of three causes: one denial counted as absence, one `pruned` with one
failure counted as a gap, or a proof of up to 8 s of age counted as the present.

## Absence

| option | result |
|---|---|
| Retry the gateways that failed | It misses the commonest case, which has no failure: two healthy backends, 160 ms apart, behind one URL. |
| Ask for the status, then for the receipt | The two requests can reach different backends. |
| Pass a minimum height with the request | Released gateways refuse unknown parameters, and it says nothing about pruning. |
| Always prove it, by the account's counter and every receipt | It is the only proof, and payers use it before they say "not paid". It is too slow before each submission, and a token cannot read another party's stream. |
| **Each denial names the heights that were searched** | Each response is judged by itself, and passes through an edge unchanged. |

A denial is still a claim, so the scope matters. A conclusion needs every gateway's denial, so that one honest gateway refutes a lie. A check before a
submission takes the first complete one, because a spare gateway must stop no payment, and the ledger protects a key until its deadline. If the
running gateways retain less than a key's lifetime, a stopped one does block that check: it may have the receipt of an order that would be paid twice.

The first draft retried each gateway inside its own future. A dead first gateway then delayed the second by 1.5 s, so each future now sends one request.

## The present

A header commits to the state after its parent. So a block whose time follows the question has every receipt that was final at the question. That needs the
local clock, so the block must also be two above the highest one that any responsive gateway shows. A clock that is behind, together with gateways that all
lag, still passes an old block.

Open holds use the same rule, which costs a pump about two slots. The terms receipt alone would be faster, but nothing in it shows that the process was not
suspended since.

## Model

`query_model.rs` draws up to three URLs with up to two backends each, which lag, prune, fail, hang or deny falsely. It excuses a false `Absent` only if a liar
exists and no honest URL retains the receipt, or the scope is that of a submission.

The model cannot be compiled against 0.4.0, whose queries return no `Search`. With that release's two rules put back (the first `not_found` ends a search, and any recent block is the present),
`no_search_denies_a_receipt_that_a_gateway_may_have` failed at seed 4, and `no_query_reports_an_old_state_as_the_present_one` at seed 1.
