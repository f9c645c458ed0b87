//! The choice of the field arithmetic for this CPU.

use std::fmt;
use std::sync::LazyLock;

use crate::field::{Element, Kernel};
#[cfg(target_arch = "x86_64")]
use crate::field::{avx2, ifma};
use crate::known_answers::gives_known_answers;

/// An implementation of batch verification that this CPU supports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backend(Kind);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    #[cfg(target_arch = "x86_64")]
    Ifma,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    Portable,
    Zebra,
}

impl Backend {
    /// The reference implementation, ed25519-zebra. It runs none of this crate's arithmetic, and has no hints.
    pub const ZEBRA: Self = Self(Kind::Zebra);

    /// Returns the back ends that this CPU supports, in descending order of preference. The last is [`Self::ZEBRA`].
    pub fn list_supported() -> Vec<Self> {
        let kinds = [
            #[cfg(target_arch = "x86_64")]
            ifma::is_supported().then_some(Kind::Ifma),
            #[cfg(target_arch = "x86_64")]
            avx2::is_supported().then_some(Kind::Avx2),
            Some(Kind::Portable),
            Some(Kind::Zebra),
        ];
        kinds.into_iter().flatten().map(Self).collect()
    }

    /// Returns the preferred back end if it gives the known answers on this CPU, and otherwise [`Self::ZEBRA`].
    ///
    /// The first call runs that check, which takes a few milliseconds.
    pub fn get_default() -> Self {
        static DEFAULT: LazyLock<Backend> = LazyLock::new(|| Backend::select_checked(gives_known_answers));
        *DEFAULT
    }

    fn select_checked(is_correct: impl FnOnce(Self) -> bool) -> Self {
        let preferred = Self::list_supported()[0];
        // The other back ends share most of their code with the one that failed, so none of them is tried.
        if is_correct(preferred) { preferred } else { Self::ZEBRA }
    }

    pub(crate) fn run_kernel<K: Kernel>(self, kernel: K) -> K::Output {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Kind::Ifma => ifma::run_kernel(kernel),
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2 => avx2::run_kernel(kernel),
            Kind::Portable => kernel.run::<1, Element>(),
            Kind::Zebra => unreachable!("a group builds no equations for zebra"),
        }
    }
}

impl fmt::Display for Backend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self.0 {
            #[cfg(target_arch = "x86_64")]
            Kind::Ifma => "ifma",
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2 => "avx2",
            Kind::Portable => "portable",
            Kind::Zebra => "zebra",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zebra_is_the_default_only_after_a_wrong_answer() {
        assert_eq!(Backend::get_default(), Backend::list_supported()[0]);
        assert_eq!(Backend::select_checked(|_| false), Backend::ZEBRA);
    }
}
