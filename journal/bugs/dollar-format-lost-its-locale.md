# Mexican pesos in a workbook were paid as US dollars

**Found by.** A model tester of the clients.

**How it showed.** A dry run accepted the format `[$$-80A]` as USD.

**Cause.** The locale after the symbol was dropped, although it is the author's choice of the currency.

**Fix.** A `$` with a locale is that locale's currency, or a foreign one.

**Test.** `number_format_must_not_change_the_meaning_of_a_cell`.
