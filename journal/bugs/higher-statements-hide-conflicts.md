# A seat evaded slashing by sending four higher statements

**Found by** the project's own records.

**How it showed.** Read in the code, and then shown by a scripted test: two conflicting votes gave no evidence.

**Cause.** The pool and the witness each kept a seat's four highest positions, and the witness saw only what the pool kept.

**Fix.** The witness sees every signature. It keeps the highest position, which fencing needs, and the seven nearest to the node's
own.

**Cost.** Twice the memory per seat.

**Test.** `higher_statements_of_a_seat_hide_none_of_its_conflicts`.
