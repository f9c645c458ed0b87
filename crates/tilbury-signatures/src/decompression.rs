//! Decoding of points, whose encodings hold y and the parity of x.
//!
//! A hint or a square root only *proposes* an x coordinate. [`accept_proposals`] alone decides, by the curve equation.
//! For a given y that equation has only the solutions x and -x, so an accepted point is the encoded one.

use std::array::from_fn;

use crate::field::{Arithmetic, Element, Field, Kernel};
use crate::point::Addend;

/// Two indices of encodings, and the alleged mean of their x coordinates.
pub(crate) struct HintedPair {
    pub(crate) indices: [usize; 2],
    pub(crate) mean: Element,
}

/// The decoded points, in the order of their encodings.
pub(crate) struct DecodedPoints {
    /// An invalid encoding has the identity.
    pub(crate) addends: Vec<Addend>,
    pub(crate) is_valid: Vec<bool>,
    /// The number of points that had no correct hint.
    pub(crate) root_count: usize,
}

/// Decodes `encodings` as ZIP-215 specifies.
pub(crate) struct Decompression<'a> {
    pub(crate) encodings: &'a [&'a [u8; 32]],
    pub(crate) pairs: Vec<HintedPair>,
}

/// A point that is being decoded.
struct Candidate {
    y: Element,
    is_x_odd: bool,
    /// The proposed x coordinate, with either sign.
    x: Option<Element>,
}

impl Kernel for Decompression<'_> {
    type Output = DecodedPoints;

    #[inline(always)]
    fn run<const N: usize, F: Field<N>>(mut self) -> DecodedPoints {
        let decode_y =
            |bytes: &&[u8; 32]| Candidate { y: Element::decode(bytes), is_x_odd: bytes[31] >= 0x80, x: None };
        let mut candidates = Vec::from_iter(self.encodings.iter().map(decode_y));
        let point_count = candidates.len();
        let mut points = DecodedPoints {
            addends: vec![Addend::IDENTITY; point_count],
            is_valid: vec![false; point_count],
            root_count: 0,
        };

        // A zero would make the shared inversion fail, so that one sender could spoil the hints of all others.
        self.pairs.retain(|pair| pair.mean != Element::ZERO);
        propose_from_means::<N, F>(&mut candidates, &self.pairs);
        let hinted_indices = Vec::from_iter((0..point_count).filter(|&index| candidates[index].x.is_some()));
        accept_proposals::<N, F>(&candidates, &hinted_indices, &mut points);

        let remaining_indices = Vec::from_iter((0..point_count).filter(|&index| !points.is_valid[index]));
        propose_roots::<N, F>(&mut candidates, &remaining_indices);
        accept_proposals::<N, F>(&candidates, &remaining_indices, &mut points);
        points.root_count = remaining_indices.len();
        points
    }
}

/// Loads `get_element(item)` for each item of `chunk`, and repeats the last item in the remaining lanes.
#[inline(always)]
fn load_chunk<'a, const N: usize, F: Field<N>, T>(chunk: &'a [T], get_element: impl Fn(&'a T) -> &'a Element) -> F {
    F::load_lanes(from_fn(|lane| get_element(&chunk[lane.min(chunk.len() - 1)])))
}

/// Returns `(u, v) = (y^2 - 1, dy^2 + 1)`. The curve equation is `x^2 = u / v`. As -1 / d is no square, v is not zero.
#[inline(always)]
fn compute_fraction<const N: usize, F: Field<N>>(y: &F) -> (F::Loose, F::Loose) {
    let one = F::broadcast_element(&Element::ONE);
    let y_squared = F::square(y.as_loose());
    (y_squared.subtract(&one), y_squared.multiply_by(&F::broadcast_element(&Element::D)).add(&one))
}

/// Proposes x for the candidates at `indices`, with one exponentiation each.
#[inline(always)]
fn propose_roots<const N: usize, F: Field<N>>(candidates: &mut [Candidate], indices: &[usize]) {
    for chunk in indices.chunks(N) {
        let (u, v) = compute_fraction::<N, F>(&load_chunk(chunk, |&index| &candidates[index].y));
        // If u / v is a square, then `u (uv)^((p - 5) / 8)` is a root of u / v or of -u / v.
        let x = F::multiply(&u, F::multiply(&u, &v).raise_to_root_exponent().as_loose());
        let rotated_x = x.multiply_by(&F::broadcast_element(&Element::SQRT_MINUS_ONE));
        let actual_u = F::multiply(F::square(x.as_loose()).as_loose(), &v);
        let expected_u = F::multiply(&u, F::broadcast_element(&Element::ONE).as_loose());
        for (lane, &index) in chunk.iter().enumerate() {
            let root = if actual_u.get_lane(lane) == expected_u.get_lane(lane) { &x } else { &rotated_x };
            candidates[index].x = Some(root.get_lane(lane));
        }
    }
}

/// Proposes x for both candidates of each pair, with 12 multiplications per pair and one inversion in all.
///
/// If x1 = m + q and x2 = m - q, then q = (x1^2 - x2^2) / 4m, and the curve equation gives both squares.
#[inline(always)]
fn propose_from_means<const N: usize, F: Field<N>>(candidates: &mut [Candidate], pairs: &[HintedPair]) {
    if pairs.is_empty() {
        return;
    }
    // Montgomery's trick: each numerator is multiplied by the product of all earlier denominators.
    let mut product = F::broadcast_element(&Element::ONE);
    let mut fractions = Vec::with_capacity(pairs.len().div_ceil(N));
    for chunk in pairs.chunks(N) {
        let (u1, v1) = compute_fraction::<N, F>(&load_chunk(chunk, |pair| &candidates[pair.indices[0]].y));
        let (u2, v2) = compute_fraction::<N, F>(&load_chunk(chunk, |pair| &candidates[pair.indices[1]].y));
        let numerator = F::multiply(&u1, &v2).subtract(&F::multiply(&u2, &v1));
        let denominator = F::multiply(&v1, &v2).multiply_by(&load_chunk(chunk, |pair| &pair.mean));
        fractions.push((F::multiply(&numerator, product.as_loose()), denominator));
        product = product.multiply_by(&denominator);
    }
    let mut inverse = product.invert().multiply_by(&F::broadcast_element(&Element::QUARTER));
    for (chunk, (numerator, denominator)) in pairs.chunks(N).zip(&fractions).rev() {
        let offsets = numerator.multiply_by(&inverse);
        inverse = inverse.multiply_by(denominator);
        for (lane, pair) in chunk.iter().enumerate() {
            let offset = offsets.get_lane(lane);
            candidates[pair.indices[0]].x = Some(Element::carry_limbs(pair.mean.add(&offset)));
            candidates[pair.indices[1]].x = Some(Element::carry_limbs(pair.mean.subtract(&offset)));
        }
    }
}

/// Records the point of each candidate at `indices` whose proposed x satisfies the curve equation.
#[inline(always)]
fn accept_proposals<const N: usize, F: Field<N>>(
    candidates: &[Candidate],
    indices: &[usize],
    points: &mut DecodedPoints,
) {
    let one = F::broadcast_element(&Element::ONE);
    let half = F::broadcast_element(&Element::HALF);
    let d = F::broadcast_element(&Element::D);
    let get_x = |index: usize| candidates[index].x.as_ref().expect("each of `indices` has a proposal");
    for chunk in indices.chunks(N) {
        let x: F = load_chunk(chunk, |&index| get_x(index));
        let y: F = load_chunk(chunk, |&index| &candidates[index].y);
        let sum = y.add(&x);
        let difference = y.subtract(&x);
        let xy = x.multiply_by(&y);
        let dxy = xy.multiply_by(&d);
        // The curve equation is (y + x)(y - x) - dx^2y^2 = 1.
        let left_side = F::multiply(&F::multiply(&sum, &difference).subtract(&dxy.multiply_by(&xy)), one.as_loose());
        let half_sum = F::multiply(&sum, half.as_loose());
        let half_difference = F::multiply(&difference, half.as_loose());
        for (lane, &index) in chunk.iter().enumerate() {
            if left_side.get_lane(lane) != Element::ONE {
                continue;
            }
            // If x is zero, both signs give the same point. ZIP-215 accepts both encodings.
            let is_negated = (get_x(index).encode()[0] % 2 == 1) != candidates[index].is_x_odd;
            let product = dxy.get_lane(lane);
            let elements = [half_sum.get_lane(lane), half_difference.get_lane(lane), product, product.negate()];
            for (position, element) in elements.into_iter().enumerate() {
                points.addends[index].0[position ^ usize::from(is_negated)] = element;
            }
            points.is_valid[index] = true;
        }
    }
}
