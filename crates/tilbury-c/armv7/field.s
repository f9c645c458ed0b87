@ Arithmetic in the base field of BLS12-381, for ARMv7. Each routine has the signature of blst's routine of the same name,
@ and ignores the arguments that describe the modulus. An element is 12 little-endian words in Montgomery form.
@
@ The routines branch on their operands. That suits a verifier, whose inputs are all public, and nothing that holds a key.

.pushsection .text.base_field, "ax", %progbits
.syntax unified
.arm

@ The stack frame of a multiplication: the double-width product, a copy of the first factor (later the digits of the
@ reduction), and the upper half of the second factor.
.equ PRODUCT, 0
.equ FACTOR, 96
.equ UPPER_HALF, 144
.equ FRAME_SIZE, 168

.macro define_function name
    .global \name
    .hidden \name
    .type \name, %function
\name:
.endm

@ A copy of the modulus, within reach of the addressing modes of the code that follows.
.macro define_modulus label
    .balign 16
\label:
    .word 0xffffaaab, 0xb9feffff, 0xb153ffff, 0x1eabfffe, 0xf6b0f624, 0x6730d2a0
    .word 0xf38512bf, 0x64774b84, 0x434bacd7, 0x4b1ba7b6, 0x397fe69a, 0x1a0111ea
.endm

.macro transfer_half instruction, first, last, offset
    add r12, sp, #\offset
    \instruction r12, {\first-\last}
.endm

.macro clear_accumulator
    .irp word, r6, r7, r8, r9, r10, r11
        mov \word, #0
    .endr
.endm

@ Computes r12 * (r0-r5) + (r6-r11) + lr. The lowest word of the result is in lr, and the other six are in r6-r11.
.macro multiply_row
    umaal lr, r6, r12, r0
    umaal r6, r7, r12, r1
    umaal r7, r8, r12, r2
    umaal r8, r9, r12, r3
    umaal r9, r10, r12, r4
    umaal r10, r11, r12, r5
.endm

@ Adds the row of each word of FACTOR to the word of the product at `offset` and above.
.macro accumulate_rows offset, indices:vararg
    .irp index, \indices
        ldr r12, [sp, #FACTOR + 4 * \index]
        ldr lr, [sp, #\offset + 4 * \index]
        multiply_row
        str lr, [sp, #\offset + 4 * \index]
    .endr
.endm

@ Adds the multiple of the modulus that clears the six words of the product at `offset`. It leaves the words from
@ `offset` + 48 in r6-r11, their carry in the flags, and their address in r12.
.macro reduce_half offset, modulus
    b 1f
    define_modulus \modulus
1:  adr r12, \modulus
    ldm r12, {r0-r5}
    clear_accumulator
    .irp index, 0, 1, 2, 3, 4, 5
        @ The digit is the word times -1 / modulus, which is -3 * 0x10001 modulo 2^32.
        ldr lr, [sp, #\offset + 4 * \index]
        add r12, lr, r6
        sub r12, r12, r12, lsl #2
        add r12, r12, r12, lsl #16
        str r12, [sp, #FACTOR + 4 * \index]
        multiply_row
    .endr
    adr r12, \modulus + 24
    ldm r12, {r0-r5}
    accumulate_rows (\offset + 24), 0, 1, 2, 3, 4, 5
    transfer_half ldm, r0, r5, (\offset + 48)
    adds r6, r6, r0
    adcs r7, r7, r1
    adcs r8, r8, r2
    adcs r9, r9, r3
    adcs r10, r10, r4
    adcs r11, r11, r5
.endm

@ Combines r0-r11 with the element at `base` + `offset`, with `first` and then its carrying form `rest`. Without
@ `output`, the result replaces r0-r11.
.macro combine_words first, rest, base, output
    .set offset, 0
    .irp word, r0, r1, r2, r3, r4, r5, r6, r7, r8, r9, r10, r11
        ldr r12, [\base, #offset]
        .if offset == 0
            combine_word \first, \word, \output
        .else
            combine_word \rest, \word, \output
        .endif
        .set offset, offset + 4
    .endr
.endm

.macro combine_word instruction, word, output
    .ifb \output
        \instruction \word, \word, r12
    .else
        \instruction \output, \word, r12
    .endif
.endm

.balign 4
define_function sqr_mont_384
    mov r2, r1
define_function mul_mont_384
    push {r0, r4-r11, lr}
    sub sp, sp, #FRAME_SIZE
    ldm r1!, {r6-r11}
    transfer_half stm, r6, r11, FACTOR
    ldm r1, {r6-r11}
    transfer_half stm, r6, r11, (FACTOR + 24)
    add r12, r2, #24
    ldm r12, {r6-r11}
    transfer_half stm, r6, r11, UPPER_HALF
    ldm r2, {r0-r5}

    clear_accumulator
    .irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11
        ldr r12, [sp, #FACTOR + 4 * \index]
        mov lr, #0
        multiply_row
        str lr, [sp, #PRODUCT + 4 * \index]
    .endr
    transfer_half stm, r6, r11, (PRODUCT + 48)
    transfer_half ldm, r0, r5, UPPER_HALF
    clear_accumulator
    accumulate_rows (PRODUCT + 24), 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11
    transfer_half stm, r6, r11, (PRODUCT + 72)

    reduce_half PRODUCT, .Lfirst_modulus
    stm r12!, {r6-r11}
    ldm r12, {r6-r11}
    .irp word, r6, r7, r8, r9, r10, r11
        adcs \word, \word, #0
    .endr
    stm r12, {r6-r11}
    reduce_half (PRODUCT + 24), .Lsecond_modulus
    transfer_half ldm, r0, r5, (PRODUCT + 48)
    add sp, sp, #FRAME_SIZE
    b .Lreduce_once

define_modulus .Lmodulus
define_function add_mod_384
    push {r0, r4-r11, lr}
    mov lr, r2
    ldm r1, {r0-r11}
    combine_words adds, adcs, lr
@ r0-r11 hold a value below twice the modulus. The highest word almost always decides whether it is below the modulus.
.Lreduce_once:
    adr lr, .Lmodulus
    ldr r12, [lr, #44]
    cmp r11, r12
    blo .Lstore_result
    bhi .Lsubtract_modulus
    combine_words subs, sbcs, lr, r12
    blo .Lstore_result
.Lsubtract_modulus:
    combine_words subs, sbcs, lr
.Lstore_result:
    pop {r12}
    stm r12, {r0-r11}
    pop {r4-r11, pc}

define_function sub_mod_384
    push {r0, r4-r11, lr}
    mov lr, r2
    ldm r1, {r0-r11}
    combine_words subs, sbcs, lr
    bhs .Lstore_result
    adr lr, .Lmodulus
    combine_words adds, adcs, lr
    b .Lstore_result

@ Calls `function` with three addresses, each of which is a register and an offset.
.macro call_function function, output, output_offset, left, left_offset, right, right_offset
    add r0, \output, #\output_offset
    add r1, \left, #\left_offset
    add r2, \right, #\right_offset
    bl \function
.endm

@ Karatsuba multiplication in the quadratic extension. The output may be one of the inputs.
define_function mul_mont_384x
    push {r4-r6, lr}
    sub sp, sp, #144
    mov r4, r0
    mov r5, r1
    mov r6, r2
    call_function add_mod_384, sp, 0, r5, 0, r5, 48
    call_function add_mod_384, sp, 48, r6, 0, r6, 48
    call_function mul_mont_384, sp, 48, sp, 0, sp, 48
    call_function mul_mont_384, sp, 0, r5, 0, r6, 0
    call_function mul_mont_384, sp, 96, r5, 48, r6, 48
    call_function sub_mod_384, r4, 0, sp, 0, sp, 96
    call_function sub_mod_384, r4, 48, sp, 48, sp, 0
    call_function sub_mod_384, r4, 48, r4, 48, sp, 96
    add sp, sp, #144
    pop {r4-r6, pc}

@ Squares the element at r1 as often as r2 says, at least once, and multiplies it by the sixth argument.
define_function sqr_n_mul_mont_383
    push {r4-r6, lr}
    mov r4, r0
    mov r5, r2
1:  mov r0, r4
    bl sqr_mont_384
    mov r1, r4
    subs r5, r5, #1
    bne 1b
    mov r0, r4
    ldr r2, [sp, #20]
    pop {r4-r6, lr}
    b mul_mont_384

.popsection
