# A transfer ignores an interrupted exchange

**Found by.** A review of the payer, as a known issue with an expected failure.

**How it shows.** While the exchange could still execute, `transfer` under its name exited with 1, and under a new name it paid again. So did a second exchange
or hold.

**Cause.** Holds and quotes recorded only a transaction ID, in a table that batches did not read.

**Fix.** They are attempts of their name, as a batch's parts are, and stay unreported until their result is printed. The existing rules for pending attempts and
stopped runs then cover every pair of kinds. They lack the receipt prefix that lets a batch retry its own failure.

**Cost.** A hold or quote without `--deadline` can get `possible_repeat` after an interrupted run with the same recipient and amount.

**Test.** `order_is_unresolved_while_any_kind_of_order_with_its_name_is_in_flight`, `new_name_does_not_repeat_an_interrupted_order`.

**npm, C and the relayer.** They have no journal, and compare no names.
