use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use proptest::prelude::*;
use tilbury_types::state::{StateLeaf, StatePath};
use tilbury_types::*;

use crate::{CHAIN_ID, build_block_id, build_seeded_config};

fn build_genesis() -> Genesis {
    fixtures::build_genesis(ChainParameters::new(1, 4), &[Stake(5); 4], 1).0
}

fn build_quorum_signature() -> QuorumSignature {
    QuorumSignature { signers: SignerBitmap(vec![0b0111]), aggregate: BlsSignature([9; 96]) }
}

fn build_transfer() -> Transfer {
    let reference = Reference::Invoice(ShortBytes::new(b"invoice-1").unwrap());
    Transfer { recipient: Address([3; 32]), lane: Lane(2), asset: AssetId(0), amount: Amount(500), reference }
}

fn build_block() -> Block {
    let header = build_genesis().build_header();
    let vote = Vote { term: Term(1), source: build_block_id(1, 4), target: build_block_id(1, 5) };
    let (vote_key, signature) = (BlsPublicKey([1; 48]), BlsSignature([2; 96]));
    let checkpoint = Checkpoint::from_root(Term(0), &header);
    let signed = SignedStatement::new(Statement::Vote(vote), vote_key, signature);
    let operations = vec![
        Operation::CheckpointSignature(CheckpointSignature { checkpoint, vote_key, signature }),
        Operation::FenceNonce { nonce: Hash([4; 32]), vote_key, signature },
        Operation::Evidence(Evidence::Conflict(Box::new([signed.clone(), signed.clone()]))),
        Operation::Evidence(Evidence::FalseCheckpoint(Box::new(signed))),
    ];
    let attestations = vec![Attestation { vote, signature: build_quorum_signature() }];
    let body = Body { batch_digests: vec![Hash([5; 32])], operations };
    let attestations_root = compute_attestations_root(&attestations);
    let header = Header { body_root: body.compute_root(), attestations_root, ..header };
    Block { header, attestations, body, proposer_signature: signature }
}

fn build_proofs() -> Vec<Proof> {
    let header = build_genesis().build_header();
    let signature = build_quorum_signature();
    let ancestry = AncestryProof { header: header.clone(), path: vec![Hash([1; 32])] };
    let finality = FinalityProof {
        header: header.clone(),
        certificate: FinalityCertificate::DirectChild {
            term: Term(1),
            child_hash: Hash([2; 32]),
            signature: signature.clone(),
        },
        ancestor: Some(Box::new(ancestry.clone())),
    };
    let commit = FinalityProof { certificate: FinalityCertificate::Commit(signature.clone()), ..finality.clone() };
    let seat = Seat { vote_key: BlsPublicKey([1; 48]), stake: Stake(3) };
    let difference = SetDifference { seat_count: 4, changes: vec![(SeatIndex(1), seat)] };
    let receipt = Receipt {
        id: TransactionId([6; 32]),
        sender: Address([2; 32]),
        outgoing_sequence: 1,
        fee: Amount(10),
        code: ResultCode::SUCCESS,
        detail: ReceiptDetail::Transfer { transfer: build_transfer(), incoming_sequence: 8 },
    };
    let record = AccountRecord {
        outgoing_sequence: 1,
        balances: vec![(AssetId(0), Amount(9))],
        incoming_sequences: vec![(Lane(2), 8)],
    };
    let address = Address([3; 32]);
    let leaf = Some(StateLeaf::Account { address, record });
    vec![
        Proof::Finality(commit),
        Proof::Handoff(HandoffProof { finality: finality.clone(), difference: difference.clone() }),
        Proof::Checkpoint(CheckpointCertificate { signer_term: Term(0), root: header, difference, signature }),
        Proof::Payment(PaymentProof {
            header: HeaderProof::Finality(finality),
            receipt_count: 2,
            receipts: vec![ReceiptProof { receipt, index: 1, path: vec![Hash([7; 32])] }],
        }),
        Proof::Account(AccountProof {
            header: HeaderProof::Ancestry(ancestry),
            address,
            path: StatePath { leaf, siblings: vec![Hash([8; 32])], system_hash: Hash([9; 32]) },
        }),
    ]
}

/// Asserts that `value` survives a round trip, that no prefix or extension of its encoding decodes, and that every
/// encoding with one changed byte either fails to decode or is the only encoding of another value.
fn assert_canonical<T: BorshSerialize + BorshDeserialize + PartialEq + Debug>(value: &T) {
    let bytes = encode(value);
    assert_eq!(decode::<T>(&bytes).as_ref(), Ok(value));
    assert!(decode::<T>(&[&bytes[..], &[0]].concat()).is_err(), "trailing byte was accepted");
    for index in 0..bytes.len() {
        assert!(decode::<T>(&bytes[..index]).is_err(), "prefix of {index} bytes was accepted");
        for mask in [0x01, 0x02, 0x80, 0xff] {
            let mut changed_bytes = bytes.clone();
            changed_bytes[index] ^= mask;
            if let Ok(changed_value) = decode::<T>(&changed_bytes) {
                assert_eq!(encode(&changed_value), changed_bytes, "byte {index} has a second encoding");
            }
        }
    }
}

#[test]
fn encodes_blocks_canonically() {
    assert_canonical(&build_block());
}

#[test]
fn encodes_every_proof_kind_canonically() {
    build_proofs().iter().for_each(assert_canonical);
}

#[test]
fn encodes_genesis_and_validator_sets_canonically() {
    let genesis = build_genesis();
    assert_canonical(&genesis);
    assert_canonical(&genesis.build_validator_set().unwrap());
}

#[test]
fn encodes_every_action_canonically() {
    let registration = fixtures::build_genesis_validator(0, Stake(1)).registration;
    let staking_actions = [
        StakingAction::Admit(Address([1; 32])),
        StakingAction::Register(Box::new(registration.clone())),
        StakingAction::Bond(Stake(1)),
        StakingAction::Unbond(Stake(1)),
        StakingAction::Withdraw,
        StakingAction::Unjail,
        StakingAction::RotateVoteKey(Box::new(registration.key)),
        StakingAction::SetEndpoint(Box::new(registration.endpoint)),
    ];
    for action in staking_actions.map(Action::Staking).into_iter().chain([Action::Transfer(build_transfer())]) {
        assert_canonical(&Transaction::sign(&CHAIN_ID, &fixtures::derive_account_key(0), 1, 2, action));
    }
}

#[test]
fn encodes_header_in_348_bytes() {
    assert_eq!(encode(&build_block().header).len(), 348);
}

#[test]
fn rejects_list_length_beyond_input_without_allocating_it() {
    assert!(decode::<Body>(&u32::MAX.to_le_bytes()).is_err());
    assert!(decode::<SignerBitmap>(&u32::MAX.to_le_bytes()).is_err());
}

#[test]
fn limits_short_bytes_to_64() {
    assert_eq!(ShortBytes::new(&[1; 64]).unwrap().as_slice(), [1; 64]);
    assert_eq!(ShortBytes::new(&[1; 65]), Err(ShortBytesError(65)));
    let expected_error = DecodeError("length 65 exceeds the limit of 64 bytes".into());
    assert_eq!(decode::<ShortBytes>(&[65; 66]), Err(expected_error));
}

#[test]
fn rejects_block_whose_content_differs_from_its_header() {
    let block = build_block();
    assert_eq!(block.check_structure(), Ok(()));
    let without_body = Block { body: Body::default(), ..block.clone() };
    assert_eq!(without_body.check_structure(), Err(BlockStructureError::RootMismatch("body_root")));
    let without_attestations = Block { attestations: Vec::new(), ..block.clone() };
    assert_eq!(without_attestations.check_structure(), Err(BlockStructureError::RootMismatch("attestations_root")));
    let oversized = Block { attestations: vec![block.attestations[0].clone(); 17], ..block };
    let expected_error = BlockStructureError::TooManyItems { list_name: "attestations", count: 17, limit: 16 };
    assert_eq!(oversized.check_structure(), Err(expected_error));
}

#[test]
fn rejects_address_with_other_prefix_checksum_or_length() {
    let encode_text = |prefix, payload: &[u8]| {
        bech32::encode::<bech32::Bech32m>(bech32::Hrp::parse_unchecked(prefix), payload).unwrap()
    };
    assert_eq!(encode_text("btc", &[1; 32]).parse::<Address>(), Err(AddressError::Prefix("btc".into())));
    assert_eq!(encode_text("til", &[1; 31]).parse::<Address>(), Err(AddressError::Payload));
    let mistyped_text = Address([0; 32]).to_string().replacen('q', "p", 1);
    assert!(matches!(mistyped_text.parse::<Address>(), Err(AddressError::Encoding(_))));
}

#[test]
fn rejects_hexadecimal_text_of_wrong_length() {
    assert_eq!("00".parse::<Hash>(), Err(HexError { type_name: "Hash", digit_count: 64 }));
}

proptest! {
    #![proptest_config(build_seeded_config(2000))]

    #[test]
    fn parses_text_forms_in_either_case(bytes: [u8; 32]) {
        prop_assert_eq!(Address(bytes).to_string().parse(), Ok(Address(bytes)));
        prop_assert_eq!(Address(bytes).to_string().to_uppercase().parse(), Ok(Address(bytes)));
        prop_assert_eq!(Hash(bytes).to_string().to_uppercase().parse(), Ok(Hash(bytes)));
    }

    #[test]
    fn decodes_arbitrary_bytes_canonically_or_not_at_all(bytes in prop::collection::vec(0_u8..4, 0..700)) {
        fn check_prefix<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> bool {
            T::deserialize(&mut &bytes[..]).map_or(true, |value| bytes.starts_with(&encode(&value)))
        }
        prop_assert!(check_prefix::<Proof>(&bytes));
        prop_assert!(check_prefix::<Block>(&bytes));
        prop_assert!(check_prefix::<Transaction>(&bytes));
        prop_assert!(check_prefix::<Statement>(&bytes));
        prop_assert!(check_prefix::<Receipt>(&bytes));
    }
}
