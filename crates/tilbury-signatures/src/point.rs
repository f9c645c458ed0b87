//! Points of the curve -x^2 + y^2 = 1 + dx^2y^2.
//!
//! The additions are those of Hisil, Wong, Carter and Dawson (2008) for a = -1. They are complete: equal points, the
//! identity and points of small order are no special cases.

use std::array::from_fn;

use crate::field::{Arithmetic, Element, Field};

/// The affine point (x, y) as `[(y + x) / 2, (y - x) / 2, dxy, -dxy]`, from which a mixed addition reads either sign.
///
/// With this alignment, it spans three cache lines.
#[derive(Clone, Copy)]
#[repr(align(32))]
pub(crate) struct Addend(pub(crate) [Element; 4]);

impl Addend {
    pub(crate) const IDENTITY: Self = Self([Element::HALF, Element::HALF, Element::ZERO, Element::ZERO]);

    pub(crate) fn compute_x(&self) -> Element {
        Element::carry_limbs(self.0[0].subtract(&self.0[1]))
    }

    /// Starts to load this addend into the cache.
    #[inline(always)]
    pub(crate) fn prefetch_elements(&self) {
        #[cfg(target_arch = "x86_64")]
        for offset in [0, 64, 128] {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            #[expect(unsafe_code, reason = "every x86-64 CPU has this instruction, and it cannot fault")]
            unsafe {
                _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(self).cast::<i8>().wrapping_add(offset));
            }
        }
    }
}

/// One point per lane, in the extended coordinates `[X, Y, Z, T]`, with x = X / Z, y = Y / Z and xy = T / Z.
#[derive(Clone, Copy)]
pub(crate) struct Points<F>([F; 4]);

/// A single point.
pub(crate) type Point = Points<Element>;

impl<F: Arithmetic> Points<F> {
    #[inline(always)]
    pub(crate) fn load_lanes<const N: usize>(lanes: [&Point; N]) -> Self
    where
        F: Field<N>,
    {
        Self([
            F::load_lanes(lanes.map(|point| &point.0[0])),
            F::load_lanes(lanes.map(|point| &point.0[1])),
            F::load_lanes(lanes.map(|point| &point.0[2])),
            F::load_lanes(lanes.map(|point| &point.0[3])),
        ])
    }

    #[inline(always)]
    pub(crate) fn get_lane<const N: usize>(&self, lane: usize) -> Point
    where
        F: Field<N>,
    {
        let [x, y, z, t] = &self.0;
        Points([x.get_lane(lane), y.get_lane(lane), z.get_lane(lane), t.get_lane(lane)])
    }

    /// Adds `addends`, each negated if its flag is set, with 7 multiplications.
    #[inline(always)]
    pub(crate) fn add_addends<const N: usize>(&mut self, addends: [(&Addend, bool); N])
    where
        F: Field<N>,
    {
        // Negating x swaps the first two elements of an addend, and also the last two.
        let select_elements = |index: usize| from_fn(|lane| &addends[lane].0.0[index ^ usize::from(addends[lane].1)]);
        let [x, y, z, t] = &self.0;
        // The addend is halved, so these four terms are half of those in `add_points`, and Z needs no doubling.
        let a = F::multiply(&y.subtract(x), F::load_lanes(select_elements(1)).as_loose());
        let b = F::multiply(&y.add(x), F::load_lanes(select_elements(0)).as_loose());
        let c = t.multiply_by(&F::load_lanes(select_elements(2)));
        self.finish_addition(&b.subtract(&a), &z.subtract(&c), &z.add(&c), &b.add(&a));
    }

    /// Adds `other` with 9 multiplications.
    #[inline(always)]
    pub(crate) fn add_points<const N: usize>(&mut self, other: &Self)
    where
        F: Field<N>,
    {
        let [x1, y1, z1, t1] = &self.0;
        let [x2, y2, z2, t2] = &other.0;
        let a = F::multiply(&y1.subtract(x1), &y2.subtract(x2));
        let b = F::multiply(&y1.add(x1), &y2.add(x2));
        let c = t1.multiply_by(t2).multiply_by(&F::broadcast_element(&Element::TWO_D));
        let d = F::multiply(z1.as_loose(), &z2.add(z2));
        self.finish_addition(&b.subtract(&a), &d.subtract(&c), &d.add(&c), &b.add(&a));
    }

    #[inline(always)]
    fn finish_addition(&mut self, e: &F::Loose, f: &F::Loose, g: &F::Loose, h: &F::Loose) {
        self.0[0].set_product(e, f);
        self.0[1].set_product(g, h);
        self.0[2].set_product(f, g);
        self.0[3].set_product(e, h);
    }
}

impl Point {
    pub(crate) const IDENTITY: Self = Self([Element::ZERO, Element::ONE, Element::ONE, Element::ZERO]);

    /// Returns 2^count times this point.
    pub(crate) fn double_repeatedly(mut self, count: u32) -> Self {
        for _ in 0..count {
            let copy = self;
            self.add_points(&copy);
        }
        self
    }

    pub(crate) fn subtract_point(mut self, other: &Self) -> Self {
        let [x, y, z, t] = other.0;
        self.add_points(&Self([x.negate(), y, z, t.negate()]));
        self
    }

    /// Returns whether 8 times this point is the identity.
    pub(crate) fn has_small_order(&self) -> bool {
        let [x, y, z, _] = self.double_repeatedly(3).0;
        // No point has Z = 0. But zeros would survive every addition, so a defect that yields them must not pass.
        x == Element::ZERO && y == z && z != Element::ZERO
    }
}
