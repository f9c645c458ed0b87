//! Leases with peers of release 0.3.0, which make its rolling upgrade safe. The constants are that release's behaviour.
//!
//! Such a seat repeats a request's ID only for the process that has its session, and confirms no other process's wait
//! until 3.2 s after that session, or 3 s after its own restart. So each repeated ID is a lease of 3 s. Such a process
//! renews nothing: it counts a seat for as long as it counts the session.

use tilbury_types::Hash;

use super::{LeaseExtension, LeaseRequest, LeaseResponse};
use crate::StatementSignature;
use crate::signer::{SignerMessage, is_wait_request};

/// The duration of a lease that such a seat grants.
pub(crate) const RELEASED_LEASE_US: u64 = 3_000_000;
/// Time for which such a process counts a session that has ended here: its silence timeout, and the last message's delay.
pub(super) const SESSION_OVERLAP_US: u64 = 3_200_000;
/// The offset of `send_us` in the ID that such a seat repeats. Those bytes of a [`LeaseRequest::request_id`] are zero.
pub(crate) const SEND_TIME_OFFSET: usize = 24;

/// Returns the messages that ask such a seat for the lease of `request`.
pub(crate) fn encode_request(request: &LeaseRequest) -> impl Iterator<Item = SignerMessage> + use<> {
    let mut timed_id = request.request_id;
    timed_id.0[SEND_TIME_OFFSET..].copy_from_slice(&request.send_us.to_le_bytes());
    // The seat takes `timed_id` for that of a wait, and would drop this process from its `reachable_stake`.
    let plain_id = Some(request.request_id).filter(|request_id| !is_wait_request(request_id));
    [timed_id].into_iter().chain(plain_id).map(|request_id| SignerMessage::SignatureRequest { request_id })
}

/// Converts the fields of a [`SignerMessage::SignatureResponse`].
pub(crate) fn decode_response(
    timed_id: Hash,
    statements: Vec<StatementSignature>,
    has_duplicate: bool,
) -> LeaseResponse {
    let mut request_id = timed_id;
    let send_us =
        u64::from_le_bytes(std::array::from_fn(|index| std::mem::take(&mut request_id.0[SEND_TIME_OFFSET + index])));
    let request = LeaseRequest { request_id, send_us, needs_statements: true };
    LeaseResponse {
        request,
        granted: (timed_id != Hash::ZERO).then_some(LeaseExtension::NONE),
        statements,
        has_duplicate,
    }
}
