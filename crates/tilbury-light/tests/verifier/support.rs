//! Chains and assertions that the tests share.

use std::fmt::Debug;

use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_light::{CatchUpPage, CatchUpPlanner, FinalityRule, LightClient, Settings, VerifyError};
use tilbury_types::{
    Address, Amount, AssetId, BlsError, ChainParameters, FinalityCertificate, FinalityProof, Hash, Height, Lane, Proof,
    QuorumError, QuorumSignature, Receipt, ReceiptDetail, Reference, ResultCode, ShortBytes, Term, TransactionId,
    Transfer, decode, encode,
};

pub(crate) const GENESIS_TIME_MS: u64 = 1_800_000_000_000;
pub(crate) const SIGNATURE_MISMATCH: VerifyError =
    VerifyError::Quorum(QuorumError::Signature(BlsError::SignatureMismatch));

/// Returns a chain with the default parameters and 45 seats. The root of term `e` is at height `200e + 22`.
pub(crate) fn build_chain(churn: Churn, head_height: u64) -> TestChain {
    let mut chain = TestChain::new(ChainParameters::new(GENESIS_TIME_MS, 45), churn);
    chain.extend_to(Height(head_height));
    chain
}

/// Returns a chain whose head is four blocks into epoch `epoch_count`. The root of term `e` is at height `6e + 2`.
pub(crate) fn build_short_epoch_chain(churn: Churn, seat_count: u16, epoch_count: u64) -> TestChain {
    let parameters =
        ChainParameters { epoch_length: 6, switch_delay: 2, ..ChainParameters::new(GENESIS_TIME_MS, seat_count) };
    let mut chain = TestChain::new(parameters, churn);
    chain.extend_to(Height(6 * epoch_count + 4));
    chain
}

/// Returns a chain that shares the blocks of `chain`, and then has different blocks up to `head_height`.
pub(crate) fn build_fork(chain: &TestChain, head_height: u64) -> TestChain {
    let mut fork = chain.clone();
    fork.append_edited_block(Vec::new(), |header| header.body_root = Hash([0xf0; 32]));
    fork.extend_to(Height(head_height));
    fork
}

/// Returns a client that has verified every handoff up to `known_term`.
pub(crate) fn build_client(chain: &TestChain, known_term: u64) -> LightClient {
    let mut client = chain.create_client();
    for term in (1..=known_term).map(Term) {
        client.verify_handoff(&chain.prove_handoff(term), chain.get_time_ms()).unwrap();
    }
    client
}

pub(crate) fn accept_commit_certificates(client: LightClient) -> LightClient {
    client.with_settings(Settings { finality_rule: FinalityRule::Commit, ..Settings::default() })
}

pub(crate) fn build_receipt(sequence: u64) -> Receipt {
    let reference = Reference::Invoice(ShortBytes::new(b"invoice-2027-000123").unwrap());
    let transfer =
        Transfer { recipient: Address([2; 32]), lane: Lane(1), asset: AssetId(0), amount: Amount(1250), reference };
    Receipt {
        id: TransactionId([sequence as u8; 32]),
        sender: Address([1; 32]),
        outgoing_sequence: sequence,
        fee: Amount(10),
        code: ResultCode::SUCCESS,
        detail: ReceiptDetail::Transfer { transfer, incoming_sequence: sequence },
    }
}

pub(crate) fn get_signature_mut(proof: &mut FinalityProof) -> &mut QuorumSignature {
    match &mut proof.certificate {
        FinalityCertificate::DirectChild { signature, .. } | FinalityCertificate::Commit(signature) => signature,
    }
}

/// Returns the proof of the parent of the head.
pub(crate) fn prove_head(chain: &TestChain) -> FinalityProof {
    chain.prove_finality(chain.get_head().height.previous().unwrap())
}

/// Returns the page that an honest gateway serves for `known_term`.
pub(crate) fn plan_page(chain: &TestChain, known_term: Term) -> CatchUpPage {
    CatchUpPlanner::new(chain.get_genesis().parameters).plan_page(chain, known_term, &prove_head(chain)).unwrap()
}

/// Runs `verify` on a copy of `client`, asserts that it fails and changes nothing, and returns the error.
#[track_caller]
pub(crate) fn get_refusal<T: Debug, E>(
    client: &LightClient,
    verify: impl FnOnce(&mut LightClient) -> Result<T, E>,
) -> E {
    let mut copy = client.clone();
    let error = verify(&mut copy).expect_err("input must be refused");
    assert_eq!(&copy, client, "a refusal must not change the client");
    error
}

/// Asserts that `verify` accepts `bytes`, and refuses them with any one byte changed, removed or appended.
#[track_caller]
pub(crate) fn assert_mutations_refused<T: Debug, E: Debug>(
    client: &LightClient,
    bytes: &[u8],
    verify: impl Fn(&mut LightClient, &[u8]) -> Result<T, E>,
) {
    verify(&mut client.clone(), bytes).unwrap();
    for index in 0..bytes.len() {
        // The masks reach the low bit of tags and lengths, and the sign, identity and compression flags of points.
        for mask in [0x01, 0x20 << (index % 3)] {
            let mut changed_bytes = bytes.to_vec();
            changed_bytes[index] ^= mask;
            get_refusal(client, |client| verify(client, &changed_bytes).map(|value| (index, mask, value)));
        }
        get_refusal(client, |client| verify(client, &bytes[..index]));
    }
    get_refusal(client, |client| verify(client, &[bytes, &[0]].concat()));
}

#[track_caller]
pub(crate) fn assert_proof_mutations_refused(client: &LightClient, proof: Proof, now_ms: u64) {
    assert_mutations_refused(client, &encode(&proof), |client, bytes| client.verify_proof(&decode(bytes)?, now_ms));
}
