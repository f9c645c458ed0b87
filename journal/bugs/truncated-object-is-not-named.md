# No error named a truncated archive object

**Found by.** Model testers who wrote none of the product: `gateways/truncated_object_is_not_named`.

**How it showed.** "Requested range was invalid", without a path.

**Cause.** The store's error was passed on as it was.

**Fix.** Every failed read has its object's name.

**Cost.** None.

**Test.** `read_beyond_the_end_of_an_object_names_it`.
