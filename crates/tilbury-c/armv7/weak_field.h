/* Makes blst's generic routines for the base field weak symbols, which field.s then replaces. */
#pragma weak add_mod_384
#pragma weak sub_mod_384
#pragma weak mul_mont_384
#pragma weak sqr_mont_384
#pragma weak mul_mont_384x
#pragma weak sqr_n_mul_mont_383
