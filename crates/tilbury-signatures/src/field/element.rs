//! One field element, with the formally verified arithmetic of fiat-crypto.

use fiat_crypto::curve25519_64::{
    fiat_25519_add, fiat_25519_carry, fiat_25519_carry_mul, fiat_25519_carry_square, fiat_25519_from_bytes,
    fiat_25519_loose_field_element as Loose, fiat_25519_sub, fiat_25519_tight_field_element as Tight,
    fiat_25519_to_bytes,
};

use super::{Arithmetic, Field};

/// Five limbs in radix 2^51. Each is at most 2^51, which is fiat-crypto's tight bound.
#[derive(Clone, Copy)]
pub(crate) struct Element(Loose);

impl Element {
    pub(crate) const ZERO: Self = Self(Loose([0; 5]));
    pub(crate) const ONE: Self = Self(Loose([1, 0, 0, 0, 0]));
    pub(crate) const HALF: Self =
        Self(Loose([0x7fffffffffff7, 0x7ffffffffffff, 0x7ffffffffffff, 0x7ffffffffffff, 0x3ffffffffffff]));
    pub(crate) const QUARTER: Self =
        Self(Loose([0x7fffffffffff2, 0x7ffffffffffff, 0x7ffffffffffff, 0x7ffffffffffff, 0x5ffffffffffff]));
    /// The curve parameter d = -121665 / 121666.
    pub(crate) const D: Self =
        Self(Loose([0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff]));
    pub(crate) const TWO_D: Self =
        Self(Loose([0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff]));
    pub(crate) const SQRT_MINUS_ONE: Self =
        Self(Loose([0x61b274a0ea0b0, 0x0d5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d]));

    /// Decodes the low 255 bits of `bytes`. As ZIP-215 requires, it accepts the values from p to 2^255 - 1.
    #[inline(always)]
    pub(crate) fn decode(bytes: &[u8; 32]) -> Self {
        let mut bytes = *bytes;
        bytes[31] &= 0x7f;
        Self::from_tight(|output| fiat_25519_from_bytes(output, &bytes))
    }

    /// Returns the canonical encoding. One element has several sets of limbs, so every comparison uses this.
    #[inline(always)]
    pub(crate) fn encode(&self) -> [u8; 32] {
        let mut bytes = [0; 32];
        fiat_25519_to_bytes(&mut bytes, &self.to_tight());
        bytes
    }

    /// Reduces limbs of at most 3 * 2^51, which is fiat-crypto's loose bound.
    #[inline(always)]
    pub(crate) fn carry_limbs(loose: Loose) -> Self {
        Self::from_tight(|output| fiat_25519_carry(output, &loose))
    }

    #[inline(always)]
    pub(crate) fn negate(&self) -> Self {
        Self::carry_limbs(Self::ZERO.subtract(self))
    }

    #[inline(always)]
    fn from_tight(write_output: impl FnOnce(&mut Tight)) -> Self {
        let mut output = Tight([0; 5]);
        write_output(&mut output);
        Self(Loose(output.0))
    }

    #[inline(always)]
    fn to_tight(self) -> Tight {
        Tight(self.0.0)
    }
}

impl PartialEq for Element {
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        self.encode() == other.encode()
    }
}

impl Arithmetic for Element {
    type Loose = Loose;

    #[inline(always)]
    fn as_loose(&self) -> &Loose {
        &self.0
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Loose {
        let mut sum = Loose([0; 5]);
        fiat_25519_add(&mut sum, &self.to_tight(), &other.to_tight());
        sum
    }

    #[inline(always)]
    fn subtract(&self, other: &Self) -> Loose {
        let mut difference = Loose([0; 5]);
        fiat_25519_sub(&mut difference, &self.to_tight(), &other.to_tight());
        difference
    }

    fn multiply(left: &Loose, right: &Loose) -> Self {
        Self::from_tight(|output| fiat_25519_carry_mul(output, left, right))
    }

    #[inline(always)]
    fn square(value: &Loose) -> Self {
        Self::from_tight(|output| fiat_25519_carry_square(output, value))
    }
}

impl Field<1> for Element {
    #[inline(always)]
    fn load_lanes([element]: [&Element; 1]) -> Self {
        *element
    }

    #[inline(always)]
    fn get_lane(&self, _lane: usize) -> Element {
        *self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert_integer(value: u64) -> Element {
        Element(Loose([value, 0, 0, 0, 0]))
    }

    #[test]
    fn constants_satisfy_their_definitions() {
        assert!(Element::HALF.multiply_by(&convert_integer(2)) == Element::ONE);
        assert!(Element::QUARTER.multiply_by(&convert_integer(4)) == Element::ONE);
        assert!(Element::D.multiply_by(&convert_integer(121666)) == convert_integer(121665).negate());
        assert!(Element::D.multiply_by(&convert_integer(2)) == Element::TWO_D);
        assert!(Element::SQRT_MINUS_ONE.square_repeatedly(1) == Element::ONE.negate());
    }

    #[test]
    fn product_with_the_inverse_is_one() {
        assert!(Element::D.invert().multiply_by(&Element::D) == Element::ONE);
    }
}
