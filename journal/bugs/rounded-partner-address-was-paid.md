# A partner address in scientific notation was paid

**Found by.** A model tester of the clients.

**How it showed.** Excel saved two mobile numbers as `2.54712E+11`, and both payouts went to that text.

**Cause.** Only amounts were checked for that notation.

**Fix.** Partner addresses are too. An invoice reference is sent as it reads, since it does not choose the payee.

**Test.** `partner_address_that_a_spreadsheet_has_rounded_is_refused`.
