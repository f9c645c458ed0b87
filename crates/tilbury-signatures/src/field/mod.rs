//! Arithmetic modulo p = 2^255 - 19 on several independent lanes.
//!
//! [`Element`] has one lane, and is also the format from which all vectors load and to which they store. `radix_25` and
//! `radix_51` are written over the integer operations of `vector`, which `avx2` and `ifma` map to instructions. `proof`
//! runs the same code on symbolic values.
//!
//! The compiler can use vector instructions only inside a function that enables them. So everything between
//! [`Kernel::run`] and an instruction is `#[inline(always)]`.

/// Repeats `$body` for each literal, so that array indices are constants and the values can stay in registers.
#[cfg(target_arch = "x86_64")]
macro_rules! unroll {
    ($index:ident in [$($value:literal),+] $body:block) => {
        $({
            let $index: usize = $value;
            $body
        })+
    };
}

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx2;
mod element;
#[cfg(target_arch = "x86_64")]
pub(crate) mod ifma;
#[cfg(all(target_arch = "x86_64", test))]
mod proof;
#[cfg(target_arch = "x86_64")]
mod radix_25;
#[cfg(target_arch = "x86_64")]
mod radix_51;
#[cfg(target_arch = "x86_64")]
mod vector;

pub(crate) use self::element::Element;

/// A computation that can run on any back end.
pub(crate) trait Kernel {
    type Output;

    fn run<const N: usize, F: Field<N>>(self) -> Self::Output;
}

/// The ring operations on all lanes of a value.
///
/// The types enforce the limb bounds: a sum or a difference can be multiplied, but not added again or stored.
pub(crate) trait Arithmetic: Copy {
    /// An operand of a multiplication, whose limbs may be larger than those of `Self`.
    type Loose: Copy;

    fn as_loose(&self) -> &Self::Loose;
    fn add(&self, other: &Self) -> Self::Loose;
    fn subtract(&self, other: &Self) -> Self::Loose;
    fn multiply(left: &Self::Loose, right: &Self::Loose) -> Self;
    fn square(value: &Self::Loose) -> Self;

    /// Assigns a product. A back end whose multiplication is not inlined can save the copy of the result here.
    #[inline(always)]
    fn set_product(&mut self, left: &Self::Loose, right: &Self::Loose) {
        *self = Self::multiply(left, right);
    }

    #[inline(always)]
    fn multiply_by(&self, other: &Self) -> Self {
        Self::multiply(self.as_loose(), other.as_loose())
    }

    /// Returns `self^(2^count)`.
    #[inline(always)]
    fn square_repeatedly(&self, count: u32) -> Self {
        let mut result = *self;
        for _ in 0..count {
            result = Self::square(result.as_loose());
        }
        result
    }

    /// Returns `self^((p - 5) / 8)`, which is `self^(2^252 - 3)`, with 251 squarings and 11 multiplications.
    #[inline(always)]
    fn raise_to_root_exponent(&self) -> Self {
        // `powers` holds `self^(2^k - 1)` for k = 1, 2, 4, 5, 10, 20, 40, 50, 100, 200 and 250. Each step appends the
        // ones of the exponent at `factor_index`, which has `bit_count` of them, to the previous exponent.
        let steps = [(1, 0), (2, 1), (1, 0), (5, 3), (10, 4), (20, 5), (10, 4), (50, 7), (100, 8), (50, 7)];
        let mut powers = [*self; 11];
        for (index, (bit_count, factor_index)) in steps.into_iter().enumerate() {
            powers[index + 1] = powers[index].square_repeatedly(bit_count).multiply_by(&powers[factor_index]);
        }
        powers[10].square_repeatedly(2).multiply_by(self)
    }

    /// Returns `self^(p - 2)`, which is the inverse unless `self` is zero.
    #[inline(always)]
    fn invert(&self) -> Self {
        let cube = self.square_repeatedly(1).multiply_by(self);
        self.raise_to_root_exponent().square_repeatedly(3).multiply_by(&cube)
    }
}

/// `N` field elements.
pub(crate) trait Field<const N: usize>: Arithmetic {
    fn load_lanes(lanes: [&Element; N]) -> Self;
    fn get_lane(&self, lane: usize) -> Element;

    /// Returns `element` in every lane.
    #[inline(always)]
    fn broadcast_element(element: &Element) -> Self {
        Self::load_lanes([element; N])
    }
}
