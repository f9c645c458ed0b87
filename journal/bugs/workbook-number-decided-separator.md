# A workbook's number decided the separator of text cells

**Found by.** A model tester of the payer.

**How it showed.** Beside the number 12.5, the German text `1.250` was paid as 1.25.

**Cause.** The conversion to CSV wrote numbers with a point, which then counted as the author's convention.

**Fix.** A numeric cell is parsed with a point, and is no evidence for text cells.

**Cost.** Such a workbook is now ambiguous. If it was paid, its rerun with the other separator is refused as an edit.

**Test.** `number_does_not_decide_the_separator_of_text`.
