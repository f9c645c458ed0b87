# A control total in place of title dictionaries

## Problem

0.3.0 read the prose of titles, with 691 lines of dictionaries for currencies and factors, and erred in both directions. "Salaries in what the
shops of Tokyo accept" and a column `Salary (M/F/EUR)` were paid in USD. About 25 of 117 ordinary titles were refused, "Example (K) Ltd" among them.
Six files in `bugs/` record fixes of those rules, and most caused the next bug.

Of 20 synthetic payroll files, each with one habit of finance staff, 2 were paid as intended. 2 needed `--ignore-column`, 5 needed renamed headers
("Amount (USD)", "Wallet Address", "Net Pay"), 9 needed edited content ("Summe", "Approved by", a notes sheet, a zero row), and 2 paid a row that the
author had hidden or struck out.

## Options

| option | result |
|---|---|
| Larger dictionaries | Prose has no defined meaning, so every list has both kinds of error. |
| Ignore titles | "in thousands" and "Amounts in NGN" pay wrongly without a sign. |
| Refuse titles | Nearly every exported payroll needs an edit, which is itself a source of errors. |
| **The user states the sum per asset** | A wrong currency, factor, amount column or skipped row changes the sum. It costs one option. |

The reader returns an `UnconfirmedFile`, whose rows are private, so a program cannot pay a titled file by forgetting the check. The refusal for a
missing total does not print the sum, which would invite pasting it. A dry run and a mismatch do print it.

## What a total cannot show

- **Two columns of addresses** have the same sum. They are refused by name.
- **A hidden row** is included by `SUM`, so a total that was copied from the sheet confirms it. It is refused, and so is a struck-out one. calamine 0.41
  reports fonts but not hidden rows, so a third pass over the sheet's XML reads the `row` elements.
- **A column `Währung` with `NGN`**, beside a total that the user typed in USD from habit. A cell that is exactly another currency's code or sign is refused.
- **A mistyped address** must not become a "row without a recipient". A cell that starts with `til1`, has a word of 25 characters, or is a formula's error
  stays an error.

## Notes

The design kept `note` as a descriptive column. But 0.3.0 refused the note "pay in euros", with the same dictionary. Keeping that refusal needs the
dictionary, and dropping it lets an accident through that was stopped. So a note counts as prose, and needs a total, exactly where 0.3.0 read it: in a
row without an asset cell. The names of empty unknown columns were read as titles too (`Recipient,Amount,EUR`), and now need a total.

A correct English `Total` row with no other text needs none: the file states its own total, and 0.3.0 paid it.

## What got weaker

A ceremony's balances file has no options. Its titles are skipped, where 0.3.0 refused "in thousands". Its control total is the supply that
`genesis verify` shows to every participant.

## Result

Of 134 generated variants of two sample files, read with their total, 96 gave the clean file's payments, 38 were refused with the line or the cause, and none was
misread. Seven of the refusals came from the total: a name had replaced a recipient's address. Two refused an ordinary form, `2.000000E+04`, as 0.3.0 does,
because spreadsheets round scientific notation.

A model tester then found three faults. A second table's header counted as a row without a recipient, so its swapped `Notes` and `Invoice` columns were read by the
first header, and the total was still right: skipping rows was wider than what a total can check. `net_pay_eur` could be mapped and paid in USD. And gross minus deductions,
4321.10 - 4233.33, is 87.7700000000004 even at 15 digits, which 0.3.0 refused too. A stored number is now rounded if that changes it by at most 0.0001 base units.
