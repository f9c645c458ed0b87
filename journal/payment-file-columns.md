# What a payment file's reader may ignore

The rules for unknown columns and titles have since been replaced by a [control total](control-total.md).

## Problem

904d789 dropped every column that it did not know, with one warning for `name` and for `Currency Code` alike, and paid 250,000 NGN as USD. It
skipped totals without adding them up. The CSV library repairs bad quotation marks silently, so two ditto marks swallowed a row. `ADDRESS,1,234.50`
under three columns paid 1.00.

## Columns

| option | what it gets wrong |
|---|---|
| More aliases | `Währung`, `Status`, `Deduction`: no list is complete, and a miss pays wrongly. |
| Refuse names with suspicious words | The same. |
| Refuse every unknown column | Nearly every real file has a name, so users would script the override. |
| **Ignore only descriptive names, and refuse the rest** | A harmless column with an unlisted name needs `--ignore-column`. A miss costs a flag. |

A descriptive column is still refused if a cell is an asset's code or another address. Reading the code for other dropped input found two more: a
title such as "Amounts in NGN", and payments above the header.

## Quotation marks

The `csv` crate has no strict mode. Instead of a second parser, the reader encodes each parsed cell again and compares it with the source. Two
ditto marks are valid RFC 4180, though, so a cell with a line break and an address is refused too. The old check for that missed them, because
trimming had removed the line break.

## An unquoted comma in an amount

`ADDRESS,100,123` is 100 with the reference 123, or 100,123 with the reference omitted. Refusing all such rows would refuse ordinary spreadsheets, and
accepting all guesses an amount. A next cell of `000` or with a fraction is always refused. Two or three plain digits are accepted only if the file
shows that its author fills that column and omits no cell: then a split amount would have made its row too long.

## Result

Of 126 generated variants of two sample files, 97 gave the clean file's payments, 29 were refused with the line or the cause, and none was misread.
