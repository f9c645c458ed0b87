# A numeric reference gained a zero

**Found by.** A model tester of the payer.

**How it showed.** The invoice number 2027.001 was paid as `2027.0010`.

**Cause.** Every number with three decimal places was padded, so that its point could not be read as a thousands separator.

**Fix.** Typed cells need no padding.

**Cost.** The rerun of a workbook that was paid with such a reference is refused as an edit.

**Test.** `numeric_reference_keeps_its_digits`.
