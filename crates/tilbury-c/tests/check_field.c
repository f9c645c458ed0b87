/* Compares the routines of armv7/field.s with bit-by-bit arithmetic, for boundary values and seeded random ones. */
#include <err.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { WORD_COUNT = 12, VALUE_COUNT = 48 };

typedef struct {
    uint32_t words[WORD_COUNT];
} Element;

void add_mod_384(Element *output, const Element *left, const Element *right);
void sub_mod_384(Element *output, const Element *left, const Element *right);
void mul_mont_384(Element *output, const Element *left, const Element *right);

static const Element MODULUS = {{0xffffaaab, 0xb9feffff, 0xb153ffff, 0x1eabfffe, 0xf6b0f624, 0x6730d2a0, 0xf38512bf,
                                 0x64774b84, 0x434bacd7, 0x4b1ba7b6, 0x397fe69a, 0x1a0111ea}};

/* Returns left + sign * right, modulo 2^384. */
static Element combine_integers(Element left, Element right, int sign) {
    int64_t carry = 0;
    for (int index = 0; index < WORD_COUNT; index++) {
        carry += left.words[index] + (int64_t)sign * right.words[index];
        left.words[index] = (uint32_t)carry;
        carry >>= 32;
    }
    return left;
}

static Element reduce_once(Element value) {
    Element difference = combine_integers(value, MODULUS, -1);
    return difference.words[WORD_COUNT - 1] >> 31 ? value : difference;
}

static Element halve_element(Element value) {
    if (value.words[0] & 1) value = combine_integers(value, MODULUS, 1);
    for (int index = 0; index < WORD_COUNT; index++)
        value.words[index] = value.words[index] >> 1 | (index + 1 < WORD_COUNT ? value.words[index + 1] << 31 : 0);
    return value;
}

/* Returns left * right / 2^384. */
static Element multiply_elements(Element left, Element right) {
    Element product = {{0}};
    for (int bit = 0; bit < 32 * WORD_COUNT; bit++) {
        if (left.words[bit / 32] >> bit % 32 & 1) product = reduce_once(combine_integers(product, right, 1));
        product = halve_element(product);
    }
    return product;
}

static void check_result(void (*routine)(Element *, const Element *, const Element *), Element left, Element right,
                         Element expected, const char *name) {
    routine(&left, &left, &right);
    if (memcmp(&left, &expected, sizeof left) != 0) errx(1, "%s differs from the reference", name);
}

int main(void) {
    Element values[VALUE_COUNT] = {{{0}}, {{1}}, {{2}}, {{UINT32_MAX, UINT32_MAX}}};
    values[4] = halve_element(values[1]);
    srand(1);
    for (int index = 5; index < VALUE_COUNT / 2; index++) {
        for (int word = 0; word < WORD_COUNT; word++)
            values[index].words[word] = rand() % 4 ? (uint32_t)rand() * 3u : UINT32_MAX;
        values[index].words[WORD_COUNT - 1] %= MODULUS.words[WORD_COUNT - 1];
    }
    /* The negations make sums that equal the modulus, or differ from it only in the lowest word. */
    for (int index = 0; index < VALUE_COUNT / 2; index++)
        values[VALUE_COUNT / 2 + index] = reduce_once(combine_integers(MODULUS, values[index], -1));
    for (int index = 0; index < VALUE_COUNT * VALUE_COUNT; index++) {
        Element left = values[index / VALUE_COUNT], right = values[index % VALUE_COUNT];
        Element difference = combine_integers(combine_integers(left, MODULUS, 1), right, -1);
        check_result(add_mod_384, left, right, reduce_once(combine_integers(left, right, 1)), "add_mod_384");
        check_result(sub_mod_384, left, right, reduce_once(difference), "sub_mod_384");
        check_result(mul_mont_384, left, right, multiply_elements(left, right), "mul_mont_384");
    }
    printf("field: %d pairs agree\n", VALUE_COUNT * VALUE_COUNT);
    return 0;
}
