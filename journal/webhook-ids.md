# A webhook's ID is the receipt's ID

## Problem

The ID was the lane's sequence number. Two lanes with one URL sent different payments as `1`, and so did one lane
[after an export](bugs/exported-chain-reused-webhook-ids.md). A receiver that acts once per ID dropped them. An offset per chain, in two side files, cured
only the export, and only while those files survived. Separately, SIGTERM discarded the position of up to 255 acknowledged deliveries.

## Options

| ID | verdict |
|---|---|
| An offset per lane too | More side files, with the same failure when they are lost. |
| `CHAIN:ADDRESS:LANE:SEQUENCE` | Two forks share a chain ID, and give one number to different payments. |
| The idempotency key, or the receipt's 24-byte prefix | All legs of a batch share it, and a key can be used again after its deadline. |
| **The whole receipt ID** | It includes the chain, the deadline and the leg. A second use of a key has a later deadline, because the first has passed. |

Receivers that parse the ID as a number break. They can read `sequence` in the body.

## Payments from before the upgrade

A delivery can be in flight at the upgrade, so the migration stores the last sequence number and the offset that the earlier release would have used.
It knows the database's format, which the old code did not: format 2 always has offset 0, whatever record a listing has left for the lane.
Format 1 had no webhook, so its payments get receipt IDs. The `.webhook-ids` files are left alone, because a restored backup in format 3 needs them.

An original in format 3 with neither a position nor a record of IDs gets receipt IDs too. With numeric ones, two such tills both sent `1` to their first webhook.
The cost: a till whose webhook ran only under 0.2.0, and whose position was deleted, sends its stored payments with new IDs.

Three databases look the same after two histories that need different IDs:

| database | numeric IDs are right if | receipt IDs are right if |
|---|---|---|
| format 2 without a position file | the file was deleted | it never had a webhook, and another lane shares the URL |
| a copy without the webhook's files | the copy lost them | the original had none |
| an old backup that processes later payments again | its original was never upgraded | it was |

The first implementation guessed, and each guess was a known issue. Numeric IDs for the whole life of an upgraded database would cover the last row, but keep the collisions
between lanes for every existing user. Only the receiver knows, so the webhook now stops at the first such payment and asks for `--webhook-numeric-until`. Payments of blocks after the
conversion are never in doubt, so a till that was moved while it was current needs no flag.

## The position

It moved from a side file into the database. That deleted the checks that it belongs to this lane and to this database. It is written after each page of 256,
after a failed request, and when the webhook is dropped. A write per delivery would add a synchronous commit to every request. Deleting the file was the
documented way to reset it, so `payments --reset-webhook` replaces that.

## Numeric IDs that remain

Stopping before every undelivered payment of an earlier release, to ask for `--webhook-numeric-until`, was considered and not built. It would stop every
such consumer whose endpoint was down at the upgrade. It would help only a receiver with two lanes that deduplicates by `webhook-id`, and the earlier
release has already made that receiver drop payments.
