//! Safe wrappers of the exported functions, and their arguments.

use super::*;

pub(super) const MERCHANT: Address = Address([2; 32]);
pub(super) const HEIGHT: Height = Height(6 * 50 + 3);
pub(super) const NOW_MS: u64 = HEIGHT.0 * 750;

pub(super) fn build_receipt(incoming_sequence: u64, code: ResultCode) -> Receipt {
    let reference = Reference::Invoice(ShortBytes::new(b"order").unwrap());
    let transfer = Transfer { recipient: MERCHANT, lane: Lane(3), asset: AssetId(1), amount: Amount(250), reference };
    let detail = ReceiptDetail::Transfer { transfer, incoming_sequence };
    Receipt { id: TransactionId([7; 32]), sender: Address([1; 32]), outgoing_sequence: 1, fee: Amount(1), code, detail }
}

fn read_output<T>(code: TilburyCode, output: MaybeUninit<T>) -> Result<T, TilburyCode> {
    if code == TilburyCode::Ok { Ok(unsafe { output.assume_init() }) } else { Err(code) }
}

pub(super) fn get_error_message() -> String {
    unsafe { CStr::from_ptr(tilbury_get_error_message()) }.to_str().unwrap().into()
}

pub(super) fn create_client(genesis: &[u8], has_operator_key: bool) -> Result<Box<TilburyClient>, TilburyCode> {
    let settings = TilburySettings {
        max_clock_drift_ms: TILBURY_DEFAULT_MAX_CLOCK_DRIFT_MS,
        accepts_commit_certificates: false,
        has_operator_key,
        operator_key: TilburyAddress::default(),
    };
    let mut client = MaybeUninit::uninit();
    let code = unsafe { tilbury_create_client(genesis.as_ptr(), genesis.len(), Some(&settings), Some(&mut client)) };
    read_output(code, client)
}

pub(super) fn export_state(client: &TilburyClient) -> Vec<u8> {
    let mut state = vec![0; tilbury_get_state_size(Some(client))];
    let mut export_state = |capacity| unsafe { tilbury_export_state(Some(client), state.as_mut_ptr(), capacity) };
    assert_eq!(export_state(10), TilburyCode::InvalidArgument);
    assert_eq!(export_state(tilbury_get_state_size(Some(client))), TilburyCode::Ok);
    state
}

pub(super) fn restore_client(state: &[u8]) -> Result<Box<TilburyClient>, TilburyCode> {
    let mut client = MaybeUninit::uninit();
    read_output(unsafe { tilbury_restore_client(state.as_ptr(), state.len(), Some(&mut client)) }, client)
}

pub(super) fn verify_catch_up_page(client: &mut TilburyClient, page: &[u8]) -> Result<bool, TilburyCode> {
    let mut output = MaybeUninit::uninit();
    let code =
        unsafe { tilbury_verify_catch_up_page(Some(client), page.as_ptr(), page.len(), NOW_MS, Some(&mut output)) };
    read_output(code, output)
}

pub(super) fn verify_payments(
    client: &mut TilburyClient,
    page: &[u8],
    lane: TilburyLane,
    capacity: usize,
) -> Result<Vec<TilburyPayment>, TilburyCode> {
    let (mut payments, mut count) = (Vec::with_capacity(capacity), MaybeUninit::uninit());
    let (data, output) = (page.as_ptr(), payments.as_mut_ptr());
    unsafe {
        let code = tilbury_verify_payments(
            Some(client),
            data,
            page.len(),
            NOW_MS,
            Some(&lane),
            output,
            capacity,
            Some(&mut count),
        );
        payments.set_len(read_output(code, count)?);
    }
    Ok(payments)
}

/// Returns the URI and the receipt ID.
pub(super) fn create_hold_request(client: &TilburyClient, terms: TilburyHoldTerms) -> Result<[String; 2], TilburyCode> {
    let mut request = MaybeUninit::uninit();
    let request = read_output(tilbury_create_hold_request(Some(client), Some(&terms), Some(&mut request)), request)?;
    Ok([request.uri.as_ptr(), request.receipt_id.as_ptr()]
        .map(|text| unsafe { CStr::from_ptr(text) }.to_str().unwrap().into()))
}

pub(super) fn verify_hold(
    client: &mut TilburyClient,
    proof: &[u8],
    terms: TilburyHoldTerms,
    now_ms: u64,
) -> Result<TilburyHoldStatus, TilburyCode> {
    let mut verdict = MaybeUninit::uninit();
    let code = unsafe {
        tilbury_verify_hold(Some(client), proof.as_ptr(), proof.len(), now_ms, Some(&terms), false, Some(&mut verdict))
    };
    read_output(code, verdict).map(|verdict| verdict.status)
}

pub(super) fn verify_lane(client: &mut TilburyClient, proof: &[u8], lane: TilburyLane) -> Result<u64, TilburyCode> {
    let (mut count, block) = (MaybeUninit::uninit(), &mut MaybeUninit::uninit());
    let code = unsafe {
        tilbury_verify_lane(
            Some(client),
            proof.as_ptr(),
            proof.len(),
            NOW_MS,
            Some(&lane),
            Some(&mut count),
            Some(block),
        )
    };
    read_output(code, count)
}

pub(super) fn build_hold_terms(genesis: &tilbury_types::Genesis) -> TilburyHoldTerms {
    fn to_characters<const SIZE: usize>(text: &[u8]) -> [std::ffi::c_char; SIZE] {
        std::array::from_fn(|index| text.get(index).map_or(0, |byte| std::ffi::c_char::from_ne_bytes([*byte])))
    }

    TilburyHoldTerms {
        recipient: TilburyAddress { bytes: MERCHANT.0 },
        lane: 3,
        asset: 0,
        asset_decimals: genesis.assets[0].decimals,
        asset_code: to_characters(genesis.assets[0].code.as_bytes()),
        amount: u64::MAX,
        reference: to_characters(&[b'&'; 64]),
        created_ms: 0,
        expires_in_s: 120,
        hold_for_s: 600,
    }
}
