# A file in Windows-1252 lost its currency sign

**Found by.** A model tester of the clients.

**How it showed.** `Amount (€)`, as Excel saves it by default, was paid in USD.

**Cause.** Invalid bytes become U+FFFD, which only references refused.

**Fix.** The amounts' header, a title over rows without an asset, and a descriptive cell that is just that character are refused
too.

**Cost.** A title such as `März` in that encoding is refused, with the advice to save the file as UTF-8.

**Test.** `currency_sign_in_another_encoding_is_not_dropped`.

**Rejected fixes.** Decoding as Windows-1252 guesses the code page.
