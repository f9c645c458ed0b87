//! Heartbeats, by which a candidate shows shortly before an election that its node runs.
//!
//! A heartbeat is an [`crate::Operation::FenceNonce`] with a nonce that names the term, so every release decodes its block.

use core::ops::Range;

use crate::{ChainParameters, Hash, Height, Term};

/// The number of blocks, up to that of an election, in which a signature shows that its key runs. With 45 seats, it
/// includes honest proposers even if 14 consecutive ones censor.
pub const HEARTBEAT_WINDOW_LENGTH: u64 = 32;
const NONCE_PREFIX: &[u8; 24] = b"heartbeat for this term:";

/// Returns the nonce of a heartbeat in `term`.
pub fn to_heartbeat_nonce(term: Term) -> Hash {
    let mut nonce = Hash::ZERO;
    let (prefix, suffix) = nonce.0.split_at_mut(NONCE_PREFIX.len());
    prefix.copy_from_slice(NONCE_PREFIX);
    suffix.copy_from_slice(&term.0.to_le_bytes());
    nonce
}

/// Returns the term of `nonce`, if it is that of a heartbeat.
pub fn parse_heartbeat_nonce(nonce: &Hash) -> Option<Term> {
    Some(Term(u64::from_le_bytes(nonce.0.strip_prefix(NONCE_PREFIX)?.try_into().ok()?)))
}

impl ChainParameters {
    /// Returns the heights of `term` in which a signature shows that its key runs. The last one runs the election.
    pub fn get_heartbeat_window(&self, term: Term) -> Range<Height> {
        let end_height = self.get_election_height(term.next());
        self.get_root_height(term).next().max(Height(end_height.0.saturating_sub(HEARTBEAT_WINDOW_LENGTH)))..end_height
    }
}
