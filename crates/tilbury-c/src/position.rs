//! The position that a terminal leaves with its gateways, which reveals a restored state.

use std::mem::MaybeUninit;

use tilbury_terminal::position::{Position, PositionReply, SignedPosition};
use tilbury_types::{Address, Lane, decode, encode};

use crate::TilburyLane;
use crate::boundary::{CallError, TilburyCode, read_input, require_argument, run_call};
use crate::client::TilburyClient;

/// The size of a terminal's secret.
pub const TILBURY_SECRET_SIZE: usize = 32;
/// The size of a signed position.
pub const TILBURY_POSITION_SIZE: usize = 154;

/// Random bytes that a terminal creates with its state, and stores beside it. They control no funds.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct TilburySecret {
    /// The bytes.
    pub bytes: [u8; TILBURY_SECRET_SIZE],
}

/// The body of `POST /v1/positions`.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct TilburyPosition {
    /// The encoding.
    pub bytes: [u8; TILBURY_POSITION_SIZE],
}

/// Writes the `position` of `lane`, signed with `secret`. `counter` must rise with each position that differs from the last.
///
/// Before it processes payments, a terminal stores and sends a position with a random `nonce`. A copy of its state that reaches the
/// same `counter` then finds that position at the gateways.
#[unsafe(no_mangle)]
pub extern "C" fn tilbury_sign_position(
    client: Option<&TilburyClient>,
    secret: Option<&TilburySecret>,
    lane: Option<&TilburyLane>,
    counter: u64,
    nonce: u64,
    position: Option<&mut MaybeUninit<TilburyPosition>>,
) -> TilburyCode {
    run_call(|| {
        let TilburyLane { address, lane, next_sequence } = *require_argument(lane, "lane")?;
        let signed = Position { address: Address(address.bytes), lane: Lane(lane), counter, nonce, next_sequence }
            .sign(
                require_argument(client, "client")?.light_client.get_chain_id(),
                require_argument(secret, "secret")?.bytes,
            );
        let bytes = encode(&signed).try_into().expect("a signed position has TILBURY_POSITION_SIZE bytes");
        require_argument(position, "position")?.write(TilburyPosition { bytes });
        Ok(())
    })
}

/// Verifies a gateway's answer to `position`, which must be the terminal's latest. If it proves that a newer copy of the state
/// has existed, it writes that copy's next sequence number to `later_sequence`, and otherwise 0.
///
/// `has_other_consumer` is the gateway's claim that the lane has a position with another secret. Heed it only if the state is
/// older than its secret: it can then be a backup from before an upgrade.
///
/// # Safety
/// `data` must point to `size` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tilbury_check_position(
    client: Option<&TilburyClient>,
    data: *const u8,
    size: usize,
    position: Option<&TilburyPosition>,
    later_sequence: Option<&mut MaybeUninit<u64>>,
    has_other_consumer: Option<&mut MaybeUninit<bool>>,
) -> TilburyCode {
    run_call(|| {
        let own: SignedPosition =
            decode(&require_argument(position, "position")?.bytes).map_err(CallError::from_argument)?;
        let reply: PositionReply = decode(unsafe { read_input(data, size) }?).map_err(CallError::from_gateway)?;
        require_argument(has_other_consumer, "has_other_consumer")?.write(reply.has_other_consumer);
        let latest = reply.latest;
        let is_superseded =
            own.is_superseded_by(&latest, require_argument(client, "client")?.light_client.get_chain_id());
        require_argument(later_sequence, "later_sequence")?.write(if is_superseded {
            latest.position.next_sequence
        } else {
            0
        });
        Ok(())
    })
}
