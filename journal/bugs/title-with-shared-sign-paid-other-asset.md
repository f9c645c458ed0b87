# A file titled "Payroll (MXN $)" was paid in USD

**Found by.** A model tester of the fixed clients.

**How it showed.** Version 0.2.0 refused that file. The fix for dropped currencies made it pass.

**Cause.** A title passed if any of its markers belonged to the default asset, and `$` had become a marker.

**Fix.** Any marker of another currency refuses the file, whatever else the title says.

**Cost.** A title that mentions an exchange rate needs an asset column.

**Test.** `title_may_name_only_the_default_currency`.

**Wrong guesses and rejected fixes.** We widened the set of markers without rereading the exception that used the same set.
