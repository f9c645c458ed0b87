//! Pippenger's multi-scalar multiplication with signed digits. Each lane computes one window of the scalars.
//!
//! A window's result is the sum of `digit * point` over all terms. A lane adds its points in descending order of the
//! digit's magnitude, and copies the running sum once for each magnitude. A point with the magnitude m is then in m
//! copies, so the sum of the copies is the result. Unlike buckets, a running sum stays in the vectors.

use std::array::from_fn;

use crate::field::{Field, Kernel};
use crate::point::{Addend, Point, Points};

/// The width of the signed scalar of a [`Term`].
pub(crate) const SCALAR_WIDTH: u32 = i128::BITS;
/// The widest window. Wider ones would pay only in groups that are larger than any that a node forms.
const MAX_WINDOW_WIDTH: u32 = 13;
/// Number of additions by which the load of an addend precedes its use.
const PREFETCH_DISTANCE: usize = 2;
/// The cost of adding a point and of a window's magnitude, in multiplications. The latter includes the copy.
const POINT_COST: usize = 7;
const MAGNITUDE_COST: usize = 12;

/// A scalar and the index of its point.
#[derive(Clone, Copy)]
pub(crate) struct Term {
    /// Twice the scalar in little-endian two's complement, padded so that a `u32` can be read for every window.
    doubled_scalar: [u8; 20],
    point_index: u32,
}

impl Term {
    pub(crate) fn new(scalar: i128, point_index: u32) -> Self {
        let mut doubled_scalar = [0; 20];
        doubled_scalar[..16].copy_from_slice(&(scalar << 1).to_le_bytes());
        doubled_scalar[16] = u8::from(scalar < 0);
        Self { doubled_scalar, point_index }
    }

    /// Returns Booth's digit for the `width` bits from `shift` on. Its magnitude is at most 2^(width - 1).
    ///
    /// It is the signed value of those bits, plus the bit below them. A window's top bit counts negatively, and the
    /// next window makes up for that. The last window has no successor, as the scalar's top bit is its sign.
    #[inline(always)]
    fn get_digit(&self, shift: u32, width: u32) -> i32 {
        let bytes = self.doubled_scalar[shift as usize / 8..].first_chunk().expect("the scalar is padded");
        let unused_width = i32::BITS - (width + 1);
        let bits = i32::from_le_bytes(*bytes) << (unused_width - shift % 8) >> unused_width;
        (bits >> 1) + (bits & 1)
    }
}

/// Computes the sum of `low_terms`, plus 2^[`SCALAR_WIDTH`] times the sum of `high_terms`.
pub(crate) struct MultiscalarSum<'a> {
    pub(crate) addends: &'a [Addend],
    pub(crate) low_terms: &'a [Term],
    pub(crate) high_terms: &'a [Term],
}

impl Kernel for MultiscalarSum<'_> {
    type Output = Point;

    #[inline(always)]
    fn run<const N: usize, F: Field<N>>(self) -> Point {
        let mut lanes: [SortedWindow; N] = from_fn(|_| SortedWindow::default());
        // The result and the width of each window, the least significant first.
        let mut windows = Vec::new();
        for terms in [self.low_terms, self.high_terms] {
            let mut shift = 0;
            for width in plan_passes(terms.len(), N) {
                for lane in &mut lanes {
                    lane.sort_terms(terms, shift, width);
                    shift += width;
                }
                let results = sum_windows::<N, F>(self.addends, &lanes);
                for lane in 0..N {
                    windows.push((results.get_lane(lane), width));
                }
            }
        }
        windows.iter().rev().fold(Point::IDENTITY, |sum, (result, width)| {
            let mut sum = sum.double_repeatedly(*width);
            sum.add_points(result);
            sum
        })
    }
}

/// Returns the window width of each pass over `term_count` terms. A pass computes `lane_count` adjacent windows, and
/// all passes together cover exactly [`SCALAR_WIDTH`] bits.
fn plan_passes(term_count: usize, lane_count: usize) -> impl Iterator<Item = u32> {
    let total_width = SCALAR_WIDTH / lane_count as u32;
    let iterate_widths = move |pass_count: u32| (0..pass_count).map(move |index| (total_width + index) / pass_count);
    let estimate_cost = |pass_count: &u32| -> usize {
        iterate_widths(*pass_count).map(|width| POINT_COST * term_count + (MAGNITUDE_COST << (width - 1))).sum()
    };
    let pass_counts = total_width.div_ceil(MAX_WINDOW_WIDTH)..=total_width / 2;
    iterate_widths(pass_counts.min_by_key(estimate_cost).expect("a lane has at least 16 bits"))
}

/// Returns the results of the windows `lanes`, which have one width.
#[inline(always)]
fn sum_windows<const N: usize, F: Field<N>>(addends: &[Addend], lanes: &[SortedWindow; N]) -> Points<F> {
    let identity = Points::<F>::load_lanes([&Point::IDENTITY; N]);
    let step_count = lanes.iter().map(|lane| lane.entries.len()).max().unwrap_or(0);
    let mut copies: [Vec<Point>; N] = from_fn(|lane| Vec::with_capacity(lanes[lane].ends.len()));
    let mut running_sum = identity;
    for step in 0..=step_count {
        for (index, (lane, copies)) in lanes.iter().zip(&mut copies).enumerate() {
            while lane.ends.get(copies.len()) == Some(&(step as u32)) {
                copies.push(running_sum.get_lane(index));
            }
            lane.get_addend(addends, step + PREFETCH_DISTANCE).0.prefetch_elements();
        }
        if step < step_count {
            running_sum.add_addends(from_fn(|lane| lanes[lane].get_addend(addends, step)));
        }
    }
    let mut total = identity;
    for index in 0..lanes[0].ends.len() {
        total.add_points(&Points::load_lanes(copies.each_ref().map(|copies| &copies[index])));
    }
    total
}

/// The terms whose digit in one window is not zero, in descending order of its magnitude.
#[derive(Default)]
struct SortedWindow {
    /// Twice the index of a point, plus one if its digit is negative.
    entries: Vec<u32>,
    /// For each magnitude from the largest possible one down to 1, the number of entries with at least that magnitude.
    ends: Vec<u32>,
}

impl SortedWindow {
    /// Replaces the content by that of the window of `width` bits from `shift` on, with a counting sort.
    fn sort_terms(&mut self, terms: &[Term], shift: u32, width: u32) {
        let max_magnitude = 1 << (width - 1);
        let get_rank = |digit: i32| max_magnitude - digit.unsigned_abs() as usize;
        let offsets = &mut self.ends;
        offsets.clear();
        offsets.resize(max_magnitude + 1, 0);
        for term in terms {
            offsets[get_rank(term.get_digit(shift, width))] += 1;
        }
        let mut start = 0;
        for offset in offsets.iter_mut() {
            start += std::mem::replace(offset, start);
        }
        self.entries.resize(terms.len(), 0);
        for term in terms {
            let digit = term.get_digit(shift, width);
            let offset = &mut offsets[get_rank(digit)];
            self.entries[*offset as usize] = 2 * term.point_index + u32::from(digit < 0);
            *offset += 1;
        }
        // Each offset has moved to the end of its rank. The last rank is that of the digit 0.
        self.ends.pop();
        self.entries.truncate(self.ends[max_magnitude - 1] as usize);
    }

    /// Returns the point of `step` and whether it is negated. A lane that has finished adds the identity.
    #[inline(always)]
    fn get_addend<'a>(&self, addends: &'a [Addend], step: usize) -> (&'a Addend, bool) {
        match self.entries.get(step) {
            Some(entry) => (&addends[*entry as usize / 2], entry % 2 == 1),
            None => (&Addend::IDENTITY, false),
        }
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use num_bigint::BigInt;
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::Backend;
    use crate::decompression::Decompression;

    const POINT_COUNT: u32 = 20;

    /// Draws a scalar that is random, extreme, or made of extreme digits.
    fn draw_scalar(random_source: &mut Xoshiro256PlusPlus) -> i128 {
        let width = random_source.random_range(2..=MAX_WINDOW_WIDTH);
        let top_bits = (0..SCALAR_WIDTH / width).fold(0i128, |bits, _| (bits << width) | (1 << (width - 1)));
        let scalars = [0, 1, -1, i128::MIN, i128::MAX, top_bits, !top_bits, random_source.random()];
        scalars[random_source.random_range(0..scalars.len())]
    }

    #[test]
    fn digits_of_every_plan_add_up_to_the_scalar() {
        let mut random_source = Xoshiro256PlusPlus::seed_from_u64(0);
        for (lane_count, size_exponent) in [1, 4, 8].into_iter().flat_map(|count| (0..20).map(move |it| (count, it))) {
            for _ in 0..100 {
                let scalar = draw_scalar(&mut random_source);
                let mut sum = BigInt::ZERO;
                let mut shift = 0;
                for width in plan_passes(1 << size_exponent, lane_count).flat_map(|width| vec![width; lane_count]) {
                    let digit = Term::new(scalar, 0).get_digit(shift, width);
                    assert!(digit.abs() <= 1 << (width - 1), "digit {digit} of width {width}");
                    sum += BigInt::from(digit) << shift;
                    shift += width;
                }
                assert_eq!((sum, shift), (scalar.into(), SCALAR_WIDTH));
            }
        }
    }

    #[test]
    fn sums_agree_with_dalek_for_extreme_digits_and_repeated_points() {
        let mut random_source = Xoshiro256PlusPlus::seed_from_u64(0);
        let logarithms = Vec::from_iter((0..POINT_COUNT).map(|_| Scalar::from_bytes_mod_order(random_source.random())));
        let mut draw_terms = |count: usize| {
            let mut total = Scalar::ZERO;
            let draw_term = |point_index: u32| {
                let scalar = draw_scalar(&mut random_source);
                let product = Scalar::from(scalar.unsigned_abs()) * logarithms[point_index as usize];
                total += if scalar < 0 { -product } else { product };
                Term::new(scalar, point_index)
            };
            (Vec::from_iter((0..POINT_COUNT).cycle().take(count).map(draw_term)), total)
        };
        // These counts lead to every plan that a group of up to 20,000 signatures can have.
        for term_count in [0, 1, 2, 5, 12, 30, 70, 170, 400, 1000, 2500, 6000, 15_000, 40_000] {
            let (low_terms, low_total) = draw_terms(term_count);
            let (high_terms, high_total) = draw_terms(term_count / 2);
            let total = low_total + high_total * (Scalar::from(u128::MAX) + Scalar::ONE);
            let points =
                Vec::from_iter(logarithms.iter().chain([&total]).map(|it| EdwardsPoint::mul_base(it).compress()));
            let encodings = Vec::from_iter(points.iter().map(|point| &point.0));
            for backend in Backend::list_supported().into_iter().filter(|backend| *backend != Backend::ZEBRA) {
                let addends = &backend.run_kernel(Decompression { encodings: &encodings, pairs: Vec::new() }).addends;
                let mut sum =
                    backend.run_kernel(MultiscalarSum { addends, low_terms: &low_terms, high_terms: &high_terms });
                // The last point is dalek's result, so it cancels the sum if it is subtracted once, but not twice.
                for expected in [true, total == Scalar::ZERO] {
                    sum.add_addends([(&addends[POINT_COUNT as usize], true)]);
                    assert_eq!(sum.has_small_order(), expected, "{backend} with {term_count} terms");
                }
            }
        }
    }
}
