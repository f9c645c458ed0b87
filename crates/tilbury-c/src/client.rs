//! The life of a client: its creation, its stored state and its recovery.

use std::ffi::{CStr, c_char};
use std::mem::MaybeUninit;

use tilbury_light::{CheckpointFile, LightClient, Settings};
use tilbury_types::{Address, Genesis, is_small_order_key};

use crate::boundary::{CallError, TilburyCode, read_input, require_argument, run_call, write_output};
use crate::values::{TilburyAddress, TilburySettings, TilburyStatus};

/// A verifier of proofs from untrusted gateways.
pub struct TilburyClient {
    pub(crate) light_client: LightClient,
    /// The lowest `now_ms` of a verification since the creation or the restore.
    pub(crate) start_time_ms: u64,
    /// The time of the finalized block at the creation or the restore.
    start_block_time_ms: u64,
}

impl TilburyClient {
    fn new(light_client: LightClient) -> Box<Self> {
        let start_block_time_ms = light_client.get_finalized().get_timestamp_ms();
        Box::new(Self { light_client, start_time_ms: u64::MAX, start_block_time_ms })
    }

    /// Returns the earliest time of a block that follows every block that was final at the start, which `now_ms` does
    /// not precede. A block is final after its child's slot has begun.
    pub(crate) fn compute_first_new_block_time_ms(&self, now_ms: u64) -> u64 {
        let slot_duration_ms = self.light_client.get_parameters().slot_duration_ms;
        self.start_time_ms.min(now_ms).saturating_sub(slot_duration_ms).max(self.start_block_time_ms + 1)
    }
}

fn check_operator_key(operator_key: &TilburyAddress) -> Result<(), CallError> {
    if is_small_order_key(&operator_key.bytes) {
        return Err(CallError::from_argument("operator_key is a small-order key, for which anyone can sign"));
    }
    Ok(())
}

/// Parses the text form of an address.
///
/// # Safety
/// `text` must be a terminated string.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tilbury_parse_address(
    text: *const c_char,
    address: Option<&mut MaybeUninit<TilburyAddress>>,
) -> TilburyCode {
    run_call(|| {
        let text = require_argument((!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }), "text")?;
        let Address(bytes) = text.to_string_lossy().parse().map_err(CallError::from_argument)?;
        require_argument(address, "address")?.write(TilburyAddress { bytes });
        Ok(())
    })
}

/// Creates a client that trusts the genesis document (JSON) in `data`.
///
/// # Safety
/// `data` must point to `size` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tilbury_create_client(
    data: *const u8,
    size: usize,
    settings: Option<&TilburySettings>,
    client: Option<&mut MaybeUninit<Box<TilburyClient>>>,
) -> TilburyCode {
    run_call(|| {
        let (settings, client) = (require_argument(settings, "settings")?, require_argument(client, "client")?);
        if settings.has_operator_key {
            check_operator_key(&settings.operator_key)?;
        }
        let genesis: Genesis = serde_json::from_slice(unsafe { read_input(data, size) }?)
            .map_err(|error| CallError::from_argument(format_args!("invalid genesis document: {error}")))?;
        let light_client = LightClient::from_genesis(&genesis).map_err(CallError::from_argument)?;
        client.write(TilburyClient::new(light_client.with_settings((*settings).into())));
        Ok(())
    })
}

/// Creates a client from the state that `tilbury_export_state` wrote. A checksum detects a damaged state.
///
/// # Safety
/// `data` must point to `size` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tilbury_restore_client(
    data: *const u8,
    size: usize,
    client: Option<&mut MaybeUninit<Box<TilburyClient>>>,
) -> TilburyCode {
    run_call(|| {
        let light_client =
            LightClient::from_bytes(unsafe { read_input(data, size) }?).map_err(CallError::from_argument)?;
        require_argument(client, "client")?.write(TilburyClient::new(light_client));
        Ok(())
    })
}

/// Frees `client`, which may be null.
#[unsafe(no_mangle)]
pub extern "C" fn tilbury_destroy_client(client: Option<Box<TilburyClient>>) {
    drop(client);
}

/// Returns the size of the state that `tilbury_export_state` would write now, or 0 if `client` is null.
#[unsafe(no_mangle)]
pub extern "C" fn tilbury_get_state_size(client: Option<&TilburyClient>) -> usize {
    client.map_or(0, |client| client.light_client.to_bytes().len())
}

/// Writes the client's state to `output`. Store it durably, together with `next_sequence`, before acting on a payment.
///
/// # Safety
/// `output` must point to `capacity` writable bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tilbury_export_state(
    client: Option<&TilburyClient>,
    output: *mut u8,
    capacity: usize,
) -> TilburyCode {
    run_call(|| {
        unsafe { write_output(&require_argument(client, "client")?.light_client.to_bytes(), output, capacity) }
            .map(drop)
    })
}

/// Describes what `client` trusts.
#[unsafe(no_mangle)]
pub extern "C" fn tilbury_get_status(
    client: Option<&TilburyClient>,
    status: Option<&mut MaybeUninit<TilburyStatus>>,
) -> TilburyCode {
    run_call(|| {
        let TilburyClient { light_client: client, .. } = require_argument(client, "client")?;
        require_argument(status, "status")?.write(TilburyStatus {
            chain_id: client.get_chain_id().0,
            finalized: client.get_finalized().into(),
            known_term: client.get_known_term().0,
            expiry_ms: client.get_expiry_ms(),
            is_frozen: client.get_conflict().is_some(),
        });
        Ok(())
    })
}

/// Replaces the account that signs checkpoint files, as after a leak of its key. Call it only on a local command.
#[unsafe(no_mangle)]
pub extern "C" fn tilbury_set_operator_key(
    client: Option<&mut TilburyClient>,
    operator_key: Option<&TilburyAddress>,
) -> TilburyCode {
    run_call(|| {
        let TilburyClient { light_client: client, .. } = require_argument(client, "client")?;
        let operator_key = require_argument(operator_key, "operator_key")?;
        check_operator_key(operator_key)?;
        let settings = Settings { operator_key: Some(Address(operator_key.bytes)), ..*client.get_settings() };
        *client = client.clone().with_settings(settings);
        Ok(())
    })
}

/// Moves a new, expired or frozen client to the checkpoint file in `data`, which its operator must have signed.
///
/// Call it for an expired or frozen client only on a local command.
///
/// # Safety
/// `data` must point to `size` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tilbury_import_checkpoint(
    client: Option<&mut TilburyClient>,
    data: *const u8,
    size: usize,
    now_ms: u64,
) -> TilburyCode {
    run_call(|| {
        let file = CheckpointFile::from_bytes(unsafe { read_input(data, size) }?).map_err(CallError::from_argument)?;
        require_argument(client, "client")?
            .light_client
            .import_checkpoint(&file, now_ms)
            .map_err(CallError::from_argument)
    })
}
