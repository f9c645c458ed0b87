//! The exported functions, on a chain of 45 seats. It is one test, because it measures the heap of the process.

use std::ffi::CStr;
use std::mem::MaybeUninit;

use tilbury_api::ReceiptPage;
use tilbury_light::CatchUpPlanner;
use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_types::*;
use tilbury_verifier::*;

#[global_allocator]
static ALLOCATOR: dhat::Alloc = dhat::Alloc;

const MERCHANT: Address = Address([2; 32]);
const HEIGHT: Height = Height(6 * 50 + 3);
const NOW_MS: u64 = HEIGHT.0 * 750;

fn build_receipt(incoming_sequence: u64, code: ResultCode) -> Receipt {
    let reference = Reference::Invoice(ShortBytes::new(b"order").unwrap());
    let transfer = Transfer { recipient: MERCHANT, lane: Lane(3), asset: AssetId(1), amount: Amount(250), reference };
    let detail = ReceiptDetail::Transfer { transfer, incoming_sequence };
    Receipt { id: TransactionId([7; 32]), sender: Address([1; 32]), outgoing_sequence: 1, fee: Amount(1), code, detail }
}

fn build_lane(next_sequence: u64) -> TilburyLane {
    TilburyLane { address: TilburyAddress { bytes: MERCHANT.0 }, lane: 3, next_sequence }
}

#[expect(unsafe_code, reason = "the functions take raw pointers")]
mod calls {
    use super::*;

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
        let code =
            unsafe { tilbury_create_client(genesis.as_ptr(), genesis.len(), Some(&settings), Some(&mut client)) };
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
    pub(super) fn create_hold_request(
        client: &TilburyClient,
        terms: TilburyHoldTerms,
    ) -> Result<[String; 2], TilburyCode> {
        let mut request = MaybeUninit::uninit();
        let request =
            read_output(tilbury_create_hold_request(Some(client), Some(&terms), Some(&mut request)), request)?;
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
            tilbury_verify_hold(
                Some(client),
                proof.as_ptr(),
                proof.len(),
                now_ms,
                Some(&terms),
                false,
                Some(&mut verdict),
            )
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
}

fn check_requested_hold() {
    fn to_characters<const SIZE: usize>(text: &[u8]) -> [std::ffi::c_char; SIZE] {
        std::array::from_fn(|index| text.get(index).map_or(0, |byte| std::ffi::c_char::from_ne_bytes([*byte])))
    }

    let mut chain = TestChain::new(ChainParameters::new(0, 4), Churn::Pool);
    let genesis = chain.get_genesis().clone();
    let client = &mut calls::create_client(&serde_json::to_vec(&genesis).unwrap(), false).unwrap();
    let terms = TilburyHoldTerms {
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
    };
    let [uri, receipt_id] = calls::create_hold_request(client, terms).unwrap();
    let request = tilbury_offer::HoldRequest::parse_uri(&uri, genesis.compute_chain_id(), &genesis.assets).unwrap();
    let id = request.compute_hold_id().to_terms_id();
    assert_eq!(receipt_id, id.to_string());
    for terms in [TilburyHoldTerms { hold_for_s: 0, ..terms }, TilburyHoldTerms { reference: [65; 65], ..terms }] {
        assert_eq!(calls::create_hold_request(client, terms), Err(TilburyCode::InvalidArgument));
    }

    let height = chain.append_block(vec![Receipt { id, ..build_receipt(0, ResultCode::HOLD_TERMS) }]);
    chain.append_block(Vec::new());
    let proof = encode(&Proof::Payment(chain.prove_payment(HeaderProof::Finality(chain.prove_finality(height)), &[0])));
    assert_eq!(
        calls::verify_hold(client, &proof, TilburyHoldTerms { amount: 1, ..terms }, 2000),
        Err(TilburyCode::ChangeGateway)
    );
    assert_eq!(calls::verify_hold(client, &proof, terms, 2000), Ok(TilburyHoldStatus::Placed));
    // A capture that follows the placement can be in the second block after it.
    for expected in [TilburyHoldStatus::Placed, TilburyHoldStatus::Pending] {
        let tip_height = chain.append_block(Vec::new()).previous().unwrap();
        let ancestor = Some(chain.prove_ancestry(height, tip_height).into());
        let header = HeaderProof::Finality(FinalityProof { ancestor, ..chain.prove_finality(tip_height) });
        let proof = encode(&Proof::Payment(chain.prove_payment(header, &[0])));
        assert_eq!(calls::verify_hold(client, &proof, terms, 5000), Ok(expected));
    }
    assert_eq!(calls::verify_hold(client, &proof, terms, 721_000), Ok(TilburyHoldStatus::Expired));
}

#[test]
fn terminal_accepts_only_its_next_payments_within_bounded_memory() {
    use TilburyCode::{CatchUp, ChangeGateway, ImportCheckpoint, InvalidArgument};
    use calls::*;

    check_requested_hold();
    let parameters = ChainParameters { epoch_length: 6, switch_delay: 2, ..ChainParameters::new(0, 45) };
    let mut chain = TestChain::new(parameters, Churn::Pool);
    chain.extend_to(Height(HEIGHT.0 - 1));
    let mut fork = chain.clone();
    chain.set_account(MERCHANT, AccountRecord { incoming_sequences: vec![(Lane(3), 4)], ..AccountRecord::default() });
    let (paid, failed) = (ResultCode::SUCCESS, ResultCode::INSUFFICIENT_FUNDS);
    chain.append_block(vec![build_receipt(5, paid), build_receipt(6, paid), build_receipt(7, failed)]);
    fork.append_block(vec![build_receipt(5, paid)]);
    [&mut chain, &mut fork].into_iter().for_each(|chain| _ = chain.append_block(Vec::new()));
    let encode_page = |chain: &TestChain, indices: &[u32]| {
        let proof = chain.prove_payment(HeaderProof::Finality(chain.prove_finality(HEIGHT)), indices);
        encode(&ReceiptPage { proofs: vec![proof], finalized_height: HEIGHT })
    };
    let (page, failed_page, fork_page) =
        (encode_page(&chain, &[0, 1]), encode_page(&chain, &[2]), encode_page(&fork, &[0]));
    let head = chain.prove_finality(HEIGHT);
    let catch_up_page = encode(&CatchUpPlanner::new(parameters).plan_page(&chain, Term(0), &head).unwrap());
    let account_proof = encode(&Proof::Account(chain.prove_account(HeaderProof::Finality(head), MERCHANT)));
    let genesis = serde_json::to_vec(chain.get_genesis()).unwrap();
    let oversized_page = vec![0; TILBURY_MAX_INPUT_SIZE + 1];

    let _profiler = dhat::Profiler::builder().testing().build();
    assert_eq!(create_client(&genesis, true).err(), Some(InvalidArgument));
    assert_eq!(tilbury_get_status(None, None), InvalidArgument);
    assert_eq!(get_error_message(), "client is null");
    let client = &mut create_client(&genesis, false).unwrap();
    assert_eq!(verify_payments(client, &page, build_lane(5), 8), Err(CatchUp));
    assert_eq!(verify_catch_up_page(client, &catch_up_page), Ok(true));

    let mut state = export_state(client);
    let other_account = TilburyLane { address: TilburyAddress { bytes: [3; 32] }, ..build_lane(5) };
    for lane in [build_lane(4), build_lane(6), TilburyLane { lane: 0, ..build_lane(5) }, other_account] {
        assert_eq!(verify_payments(client, &page, lane, 8), Err(ChangeGateway));
    }
    for page in [&failed_page, &page[1..], &[255; 4], &oversized_page] {
        assert_eq!(verify_payments(client, page, build_lane(7), 8), Err(ChangeGateway));
    }
    assert_eq!(export_state(client), state);

    let client = &mut restore_client(&state).unwrap();
    let payments = verify_payments(client, &page, build_lane(5), 8).unwrap();
    let summaries: Vec<_> = payments.iter().map(|payment| (payment.sequence, payment.amount, payment.asset)).collect();
    assert_eq!(summaries, [(5, 250, 1), (6, 250, 1)]);
    assert_eq!(
        (&payments[0].reference[..payments[0].reference_size], payments[0].block.height),
        (&b"order"[..], HEIGHT.0)
    );
    assert_eq!(verify_payments(client, &page, build_lane(5), 1).unwrap(), payments[..1]);
    assert_eq!(verify_lane(client, &account_proof, build_lane(5)), Ok(4));
    assert_eq!(verify_lane(client, &account_proof, other_account), Err(ChangeGateway));

    assert_eq!(verify_payments(client, &fork_page, build_lane(5), 8), Err(ImportCheckpoint));
    let frozen_client = &mut restore_client(&export_state(client)).unwrap();
    assert_eq!(verify_payments(frozen_client, &page, build_lane(5), 8), Err(ImportCheckpoint));
    state[100] ^= 1;
    assert_eq!(restore_client(&state).err(), Some(InvalidArgument));
    let peak_size = dhat::HeapStats::get().max_bytes;
    println!("peak heap: {peak_size} bytes");
    assert!(peak_size < 256 << 10, "peak heap is {peak_size} bytes");
}
