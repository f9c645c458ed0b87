# Paying once from shared and offline accounts

## Problem

The payer pays each row once by signing only after it has read the sender's receipts, and by recognizing its own among them without a journal.
Both assumed one key in the same process. With several offline signers, days pass between the check and the submission, and a file is
easily built twice. Nothing here was chosen by a benchmark; the figures are arithmetic.

## Submitting

| option | verdict |
|---|---|
| send the signed bytes, and wait for their receipts | an ID executes once, so one file is safe. A second build of the same payroll has other IDs, and pays everyone again once the single-use salts are 15 minutes old |
| **run the payer, with the file as its signer** | the journal, the history, the checks for copies and edits, and the settlement apply unchanged. A row that another build has paid is not sent |

The payer cannot sign an offline row anew, which needed three changes. A row whose ID already has a fate is reported and not sent. A
rerun sends the file's signatures and not the journal's, which can be too few or from a replaced signer. And a build avoids the IDs of failed
receipts, because with equal fields it would repeat one.

## Recognizing a receipt

A receipt lacks the salt, the expiry and the maximum fee, so the payer tries every value. A free choice of the last two would make that impossible.

| expiry | maximum fee | IDs per row and receipt |
|---|---|--:|
| any second in 5 minutes, online | none | 301 |
| any hour in 7 days | any power of two | 10,816 |
| **midnight UTC** | **a power of ten** | 160 more |

So there is no `--max-fee`, and validity is counted in days. The price is a maximum of up to ten times the fee.

The salt of a plain key is derived with its secret. Signers have no common secret, and a builder has none, so their salts use the account's address.
Others can then test guesses of a batch's name. A secret in the journal was rejected, because losing the journal is the case that the salts exist for.

## Deposits

A deposit is two named batches, a mint and then a transfer, so it needed no state of its own. One batch with both rows was rejected: rows are not
ordered, and the transfer would spend the issuer's other funds if the mint failed.

## Assets after genesis

| option | verdict |
|---|---|
| fetch the proof in every command | a round trip more for every payment, and `invoice` and the signers have no gateway |
| put the asset's precision in the transaction file | its builder could make 10,000.00 read as 1.00 |
| **store the verified list, and fetch a proof when parsing fails** | a code and a precision never change, so a stored list can only be incomplete |

The stored fee can be out of date. A payment file therefore refreshes it first, and a single payment does so before it reports insufficient funds.
