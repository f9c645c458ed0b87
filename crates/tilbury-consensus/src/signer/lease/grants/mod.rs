//! A grant is a signed lease, for a process that has no session with the seat. A seat with sessions to both relays it.

mod grantor;
mod message;
mod relay;
mod requester;

use std::collections::BTreeMap;

use tilbury_types::{BlsPublicKey, BlsSignature, NetworkKey, Time};

pub(crate) use self::grantor::Grantor;
pub use self::message::{Grant, GrantMessage, GrantRequest};
pub(crate) use self::relay::Relay;
pub(crate) use self::requester::Requester;
use crate::signer::SignerConfig;
use crate::signer::evidence::verify_message;
use crate::signer::processes::Processes;
use crate::terms::Terms;

/// Time for which a path that has delivered an invalid signature is ignored.
const PATH_EXCLUSION_US: u64 = 15_000_000;

/// The arrival of a [`GrantMessage`].
#[derive(Clone, Copy)]
pub(crate) struct Arrival<'a> {
    pub(crate) peer: NetworkKey,
    /// The vote key of `peer`, if that has a seat in a known set.
    pub(crate) seated_key: Option<BlsPublicKey>,
    pub(crate) time: Time,
    pub(crate) config: &'a SignerConfig,
    pub(crate) processes: &'a Processes,
    pub(crate) terms: &'a Terms,
}

impl Arrival<'_> {
    fn verify_message(&self, vote_key: &BlsPublicKey, message: &[u8], signature: &BlsSignature) -> bool {
        verify_message(&*self.config.signature_scheme, vote_key, message, signature)
    }
}

/// Bounds the failed verifications: the paths that have caused one, each with the end of its exclusion.
#[derive(Debug)]
struct ExcludedPaths<Path>(BTreeMap<Path, u64>);

impl<Path: Ord> ExcludedPaths<Path> {
    fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// Returns the result of `verify`, or `false` without a call if `path` is excluded.
    fn verify_from(&mut self, now_us: u64, path: Path, verify: impl FnOnce() -> bool) -> bool {
        if self.0.get(&path).is_some_and(|end_us| now_us < *end_us) {
            return false;
        }
        let is_valid = verify();
        if !is_valid {
            self.0.retain(|_, end_us| now_us < *end_us);
            self.0.insert(path, now_us + PATH_EXCLUSION_US);
        }
        is_valid
    }
}
