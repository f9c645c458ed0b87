# A lagging replica refused a valid refund

**Found by.** A model tester: `lagging_replica_refuses_a_valid_refund.py`. Release 0.4.0 has it too.

**Symptom.** A replica whose gateway lagged by 3 s answered 422 `invalid_refund` to the repetition of a paid refund 2, and to a valid refund 3. The command named a wrong next number.

**Cause.** A lower number counted as missing if the blocks up to the client's own finalized one lacked it.

**Fix.** Both wait for a block from after the request, and look again, before they refuse a number. npm and C do not number refunds.

**Cost.** A refund with a wrong number is refused about two slots later.

**Test.** `replica_that_lags_refuses_no_valid_refund_number`.
