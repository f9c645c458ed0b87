//! A proof of the vector arithmetic for all inputs, by symbolic execution of the code that ships.
//!
//! A [`Symbol`] stands for one lane of a vector. It has an interval that contains every value that the lane can have, and
//! its exact value as a polynomial in the inputs' limbs. The code has no branch on a lane's value, so one run covers all
//! inputs, and shows three things:
//!
//! 1. No integer operation loses a bit, because each asserts its precondition on the intervals.
//! 2. Each result is within the bounds that were assumed for the operands, so the first holds for any sequence.
//! 3. Each result is congruent to the expected polynomial modulo p. A quotient `x >> n` is a new variable q, and the
//!    remainder is `x - 2^n q`, so the congruence holds only if every carry cancels.
//!
//! What remains to be trusted is that `avx2` and `ifma` map each operation to the right instruction. The last test
//! compares them with fiat-crypto.

use std::array::from_fn;
use std::cell::RefCell;
use std::collections::BTreeMap;

use fiat_crypto::curve25519_64::fiat_25519_loose_field_element;
use num_bigint::BigInt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::radix_25::Radix25;
use super::radix_51::Radix51;
use super::vector::{NarrowMultiplier, Vector, VectorElements, WideMultiplier};
use super::{Arithmetic, Element, Field, Kernel};
use crate::Backend;

/// The bounds of fiat-crypto's tight and loose limbs.
const MAX_ELEMENT_LIMB: u128 = 1 << 51;
const MAX_LOOSE_LIMB: u128 = 3 << 51;

/// The non-zero coefficient of each monomial, which is a sorted list of variables.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Polynomial(BTreeMap<Vec<usize>, BigInt>);

impl Polynomial {
    fn from_terms(terms: impl IntoIterator<Item = (Vec<usize>, BigInt)>) -> Self {
        let mut coefficients = BTreeMap::<_, BigInt>::new();
        for (mut monomial, coefficient) in terms {
            monomial.sort_unstable();
            *coefficients.entry(monomial).or_default() += coefficient;
        }
        coefficients.retain(|_, coefficient| *coefficient != BigInt::ZERO);
        Self(coefficients)
    }

    /// Returns `self + factor * other`.
    fn add_multiple(&self, factor: impl Into<BigInt>, other: &Self) -> Self {
        let factor = factor.into();
        let scaled_terms = other.0.iter().map(|(monomial, coefficient)| (monomial.clone(), coefficient * &factor));
        Self::from_terms(self.0.clone().into_iter().chain(scaled_terms))
    }

    fn multiply(&self, other: &Self) -> Self {
        let pairs = self.0.iter().flat_map(|left| other.0.iter().map(move |right| (left, right)));
        Self::from_terms(pairs.map(|(left, right)| ([&left.0[..], right.0].concat(), left.1 * right.1)))
    }

    fn is_congruent(&self, other: &Self) -> bool {
        let modulus = (BigInt::from(1) << 255) - 19;
        self.add_multiple(-1, other).0.values().all(|coefficient| coefficient % &modulus == BigInt::ZERO)
    }
}

thread_local! {
    /// The polynomial of each symbol. A [`Vector`] must be `Copy`, so a symbol holds only an index.
    static POLYNOMIALS: RefCell<Vec<Polynomial>> = RefCell::default();
    /// The variable that stands for a polynomial's quotient by 2 to the power of a number.
    static QUOTIENTS: RefCell<BTreeMap<(Polynomial, u32), Symbol>> = RefCell::default();
}

/// An integer from `min` to `max`.
#[derive(Clone, Copy, Debug)]
struct Symbol {
    min: u128,
    max: u128,
    index: usize,
}

impl Symbol {
    fn new(min: u128, max: u128, polynomial: Polynomial) -> Self {
        POLYNOMIALS.with_borrow_mut(|polynomials| {
            polynomials.push(polynomial);
            Self { min, max, index: polynomials.len() - 1 }
        })
    }

    fn create_variable(max: u128) -> Self {
        let variable = POLYNOMIALS.with_borrow(Vec::len);
        Self::new(0, max, Polynomial::from_terms([(vec![variable], 1.into())]))
    }

    fn get_polynomial(self) -> Polynomial {
        POLYNOMIALS.with_borrow(|polynomials| polynomials[self.index].clone())
    }

    fn assert_width(self, bit_count: u32) -> Self {
        assert!(self.max < 1 << bit_count, "{:#x} exceeds {bit_count} bits", self.max);
        self
    }

    /// Returns the exact product of two factors of at most `bit_count` bits.
    fn multiply_exactly(self, other: Self, bit_count: u32) -> Self {
        let max = self.assert_width(bit_count).max * other.assert_width(bit_count).max;
        Self::new(self.min * other.min, max, self.get_polynomial().multiply(&other.get_polynomial()))
    }
}

impl Vector for Symbol {
    fn broadcast_integer(value: u64) -> Self {
        Self::new(value.into(), value.into(), Polynomial::from_terms([(Vec::new(), value.into())]))
    }

    fn add(self, other: Self) -> Self {
        let polynomial = self.get_polynomial().add_multiple(1, &other.get_polynomial());
        Self::new(self.min + other.min, self.max + other.max, polynomial).assert_width(64)
    }

    fn subtract(self, other: Self) -> Self {
        assert!(self.min >= other.max, "{:#x} - {:#x} is negative", self.min, other.max);
        let polynomial = self.get_polynomial().add_multiple(-1, &other.get_polynomial());
        Self::new(self.min - other.max, self.max - other.min, polynomial)
    }

    fn shift_left(self, bit_count: u32) -> Self {
        self.multiply_exactly(Self::broadcast_integer(1 << bit_count), 64).assert_width(64)
    }

    fn shift_right(self, bit_count: u32) -> Self {
        let max = self.max >> bit_count;
        let create_quotient = || if max == 0 { Self::broadcast_integer(0) } else { Self::create_variable(max) };
        let key = (self.get_polynomial(), bit_count);
        let quotient = QUOTIENTS.with_borrow_mut(|quotients| *quotients.entry(key).or_insert_with(create_quotient));
        Self { min: self.min >> bit_count, max, index: quotient.index }
    }

    fn get_low_bits(self, bit_count: u32) -> Self {
        let quotient = self.shift_right(bit_count).get_polynomial();
        let polynomial = self.get_polynomial().add_multiple(-(1i128 << bit_count), &quotient);
        Self::new(0, self.max.min((1 << bit_count) - 1), polynomial)
    }

    fn hide_origin(self) -> Self {
        self
    }
}

impl NarrowMultiplier for Symbol {
    fn multiply(self, other: Self) -> Self {
        self.multiply_exactly(other, 32)
    }

    fn call_outlined<R>(function: impl FnOnce() -> R) -> R {
        function()
    }
}

impl WideMultiplier for Symbol {
    fn add_low_product(self, left: Self, right: Self) -> Self {
        self.add(left.multiply_exactly(right, 52).get_low_bits(52))
    }

    fn add_high_product(self, left: Self, right: Self) -> Self {
        self.add(left.multiply_exactly(right, 52).shift_right(52))
    }
}

/// Returns the integer that `limbs` represents. The limb `i` has the weight 2^ceil(255 i / limbs.len()).
fn evaluate_limbs(limbs: &[Symbol]) -> Polynomial {
    limbs.iter().enumerate().fold(Polynomial::default(), |sum, (index, limb)| {
        sum.add_multiple(BigInt::from(1) << (255 * index).div_ceil(limbs.len()), &limb.get_polynomial())
    })
}

/// Asserts that `limbs` is within `bounds`, and that its value is congruent to `expected`.
#[track_caller]
fn assert_result(limbs: &[Symbol], bounds: &[u128], expected: &Polynomial) {
    assert_eq!(limbs.len(), bounds.len());
    for (index, (limb, bound)) in limbs.iter().zip(bounds).enumerate() {
        assert!(limb.max <= *bound, "limb {index} can be {:#x}, above its bound {bound:#x}", limb.max);
    }
    assert!(evaluate_limbs(limbs).is_congruent(expected), "the result is not congruent to the expected value");
}

/// Proves every operation of `F`, if its limbs are within `bounds` and those of an operand within `loose_bounds`.
fn prove_operations<const L: usize, F>(from_limbs: fn([Symbol; L]) -> F, bounds: [u128; L], loose_bounds: [u128; L])
where
    F: VectorElements<Vector = Symbol, Loose = [Symbol; L]>,
{
    let words = [MAX_ELEMENT_LIMB; 5].map(Symbol::create_variable);
    assert_result(F::from_words(words).as_loose(), &bounds, &evaluate_limbs(&words));

    let [left, right] = [bounds; 2].map(|bounds| from_limbs(bounds.map(Symbol::create_variable)));
    let [left_value, right_value] = [left, right].map(|operand| evaluate_limbs(operand.as_loose()));
    assert_result(&left.to_words(), &[MAX_LOOSE_LIMB; 5], &left_value);
    assert_result(left.as_loose(), &loose_bounds, &left_value);
    assert_result(&left.add(&right), &loose_bounds, &left_value.add_multiple(1, &right_value));
    assert_result(&left.subtract(&right), &loose_bounds, &left_value.add_multiple(-1, &right_value));

    let factors = [loose_bounds; 2].map(|bounds| bounds.map(Symbol::create_variable));
    let [first_value, second_value] = factors.map(|factor| evaluate_limbs(&factor));
    let expected_product = first_value.multiply(&second_value);
    assert_result(F::multiply(&factors[0], &factors[1]).as_loose(), &bounds, &expected_product);
    assert_result(F::square(&factors[0]).as_loose(), &bounds, &first_value.multiply(&first_value));
    let mut product = left;
    product.set_product(&factors[0], &factors[1]);
    assert_result(product.as_loose(), &bounds, &expected_product);
}

fn get_radix_25_bounds() -> [u128; 10] {
    from_fn(|index| if index % 2 == 0 { (1 << 26) - 1 } else { (1 << 25) + (1 << 18) - 1 })
}

#[test]
fn radix_25_is_correct_for_all_inputs() {
    let bounds = get_radix_25_bounds();
    prove_operations(Radix25, bounds, bounds.map(|bound| 3 * bound));
}

#[test]
fn radix_51_is_correct_for_all_inputs() {
    let bounds = [(1 << 51) + (1 << 18) - 1; 5];
    prove_operations(Radix51, bounds, bounds);
}

#[test]
#[should_panic(expected = "exceeds 32 bits")]
fn proof_fails_for_operands_that_overflow_the_multiplier() {
    let bounds = get_radix_25_bounds();
    prove_operations(Radix25, bounds, bounds.map(|bound| 4 * bound));
}

#[test]
#[should_panic(expected = "not congruent")]
fn proof_fails_for_a_lost_carry() {
    let limbs = [MAX_ELEMENT_LIMB; 5].map(Symbol::create_variable);
    assert_result(&limbs.map(|limb| limb.get_low_bits(51)), &[MAX_ELEMENT_LIMB; 5], &evaluate_limbs(&limbs));
}

/// Compares a back end with fiat-crypto, with different and mostly extreme limbs in each lane.
struct LaneComparison;

impl Kernel for LaneComparison {
    type Output = ();

    #[inline(always)]
    fn run<const N: usize, F: Field<N>>(self) {
        #[inline(always)]
        fn compute_results<F: Arithmetic>([a, b, c, d]: [F; 4]) -> [F; 3] {
            let product = F::multiply(&a.subtract(&b), &c.subtract(&d));
            [product, F::multiply(&a.add(&b), &product.add(&d)), F::square(&a.subtract(&product))]
        }
        let mut random_source = Xoshiro256PlusPlus::seed_from_u64(0);
        let mut draw_limb = |_| {
            let random_limb = random_source.random_range(0..1 << 51);
            [0, 1, (1 << 26) - 1, (1 << 51) - 1, (1 << 51) - 1, random_limb][random_source.random_range(0..6)]
        };
        for _ in 0..10_000 {
            let mut draw_element = |_| Element::carry_limbs(fiat_25519_loose_field_element(from_fn(&mut draw_limb)));
            let inputs: [[Element; N]; 4] = from_fn(|_| from_fn(&mut draw_element));
            let results = compute_results(inputs.each_ref().map(|lanes| F::load_lanes(lanes.each_ref())));
            for lane in 0..N {
                let expected = compute_results(inputs.map(|lanes| lanes[lane])).map(|result| result.encode());
                assert_eq!(results.map(|result| result.get_lane(lane).encode()), expected, "lane {lane} of {N}");
            }
        }
    }
}

#[test]
fn instructions_agree_with_fiat_crypto_in_every_lane() {
    for backend in Backend::list_supported().into_iter().filter(|backend| *backend != Backend::ZEBRA) {
        backend.run_kernel(LaneComparison);
    }
}
