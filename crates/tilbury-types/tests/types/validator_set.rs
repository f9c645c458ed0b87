use std::sync::LazyLock;

use proptest::prelude::*;
use tilbury_types::fixtures::{build_validator_set, sign_as_validators};
use tilbury_types::*;

use crate::{CHAIN_ID, build_seeded_config};

const STATEMENT: Statement = Statement::FenceNonce(Hash([1; 32]));
static EQUAL_SET: LazyLock<ValidatorSet> =
    LazyLock::new(|| build_validator_set((0..45).map(|index| (index, Stake(1)))));

fn sign_as_first(signer_count: usize) -> QuorumSignature {
    sign_as_validators(&CHAIN_ID, &EQUAL_SET, &STATEMENT, 0..signer_count)
}

fn verify_quorum(signature: &QuorumSignature) -> Result<(), QuorumError> {
    EQUAL_SET.verify_quorum(&CHAIN_ID, &STATEMENT, signature)
}

fn build_seat(validator_index: usize, stake: u64) -> Seat {
    Seat { vote_key: EQUAL_SET.get_seats()[validator_index].vote_key, stake: Stake(stake) }
}

#[test]
fn requires_31_of_45_signers() {
    assert_eq!(verify_quorum(&sign_as_first(31)), Ok(()));
    let expected_error = QuorumError::InsufficientStake { signed_stake: Stake(30), total_stake: Stake(45) };
    assert_eq!(verify_quorum(&sign_as_first(30)), Err(expected_error));
}

#[test]
fn computes_quorum_without_overflow() {
    let two_thirds = u64::MAX / 3 * 2;
    assert!(!is_quorum(Stake(two_thirds), Stake(u64::MAX)));
    assert!(is_quorum(Stake(two_thirds + 1), Stake(u64::MAX)));
}

#[test]
fn counts_stake_and_not_seats() {
    let set = build_validator_set([(0, Stake(7)), (1, Stake(1)), (2, Stake(1)), (3, Stake(1))]);
    let verify_signers =
        |signers| set.verify_quorum(&CHAIN_ID, &STATEMENT, &sign_as_validators(&CHAIN_ID, &set, &STATEMENT, signers));
    assert_eq!(verify_signers(0..1), Ok(()));
    let expected_error = QuorumError::InsufficientStake { signed_stake: Stake(3), total_stake: Stake(10) };
    assert_eq!(verify_signers(1..4), Err(expected_error));
}

#[test]
fn rejects_bitmap_padding() {
    for (signer_count, padding_bits) in [(28, 0b1110_0000), (31, 0b0010_0000)] {
        let mut signature = sign_as_first(signer_count);
        signature.signers.0[5] |= padding_bits;
        assert_eq!(verify_quorum(&signature), Err(QuorumError::MalformedBitmap { seat_count: 45 }));
    }
}

#[test]
fn rejects_bitmap_of_wrong_length() {
    for length in [0, 5, 7, 10_000] {
        let mut signature = sign_as_first(31);
        signature.signers.0.resize(length, 0);
        assert_eq!(verify_quorum(&signature), Err(QuorumError::MalformedBitmap { seat_count: 45 }));
    }
}

#[test]
fn rejects_claimed_signer_that_did_not_sign() {
    let signature = QuorumSignature { signers: sign_as_first(31).signers, ..sign_as_first(30) };
    assert_eq!(verify_quorum(&signature), Err(BlsError::SignatureMismatch.into()));
}

#[test]
fn rejects_quorum_from_another_chain() {
    let result = EQUAL_SET.verify_quorum(&ChainId([8; 32]), &STATEMENT, &sign_as_first(31));
    assert_eq!(result, Err(BlsError::SignatureMismatch.into()));
}

#[test]
fn rejects_invalid_seats() {
    let first = build_seat(0, 1);
    let cases = [
        (vec![], ValidatorSetError::SeatCount(0)),
        (vec![first; 513], ValidatorSetError::SeatCount(513)),
        (vec![first, build_seat(1, 1), build_seat(0, 2)], ValidatorSetError::DuplicateKey(first.vote_key)),
        (vec![first, build_seat(1, 0)], ValidatorSetError::InvalidStake(SeatIndex(1))),
        (vec![first, build_seat(1, u64::MAX)], ValidatorSetError::InvalidStake(SeatIndex(1))),
        (vec![Seat { vote_key: BlsPublicKey::ZERO, ..first }], ValidatorSetError::InvalidKey(SeatIndex(0))),
    ];
    for (seats, expected_error) in cases {
        assert_eq!(ValidatorSet::new(seats), Err(expected_error));
    }
}

#[test]
fn hash_covers_keys_order_and_stakes() {
    let compute_hash = |seats: [Seat; 2]| ValidatorSet::new(seats.to_vec()).unwrap().get_hash();
    let hash = compute_hash([build_seat(0, 1), build_seat(1, 1)]);
    assert_ne!(hash, compute_hash([build_seat(0, 1), build_seat(2, 1)]));
    assert_ne!(hash, compute_hash([build_seat(1, 1), build_seat(0, 1)]));
    assert_ne!(hash, compute_hash([build_seat(0, 1), build_seat(1, 2)]));
}

#[test]
fn rejects_non_canonical_differences() {
    let base = ValidatorSet::new(vec![build_seat(0, 1), build_seat(1, 1)]).unwrap();
    let build_change = |seat_index, validator_index| (SeatIndex(seat_index), build_seat(validator_index, 1));
    let cases = [
        (2, vec![build_change(0, 0)]),
        (2, vec![build_change(1, 3), build_change(0, 2)]),
        (2, vec![build_change(0, 2), build_change(0, 3)]),
        (2, vec![build_change(2, 2)]),
        (3, vec![]),
        (4, vec![build_change(3, 3)]),
    ];
    for (seat_count, changes) in cases {
        let result = base.apply_difference(&SetDifference { seat_count, changes });
        assert_eq!(result, Err(ValidatorSetError::NonCanonicalDifference));
    }
}

fn generate_seats() -> impl Strategy<Value = Vec<Seat>> {
    let validator_indices = prop::sample::subsequence(Vec::from_iter(0..8), 1..=8).prop_shuffle();
    (validator_indices, prop::collection::vec(1_u64..3, 8))
        .prop_map(|(indices, stakes)| indices.into_iter().map(|index| build_seat(index, stakes[index])).collect())
}

proptest! {
    #![proptest_config(build_seeded_config(500))]

    #[test]
    fn difference_reproduces_the_target_set(base in generate_seats(), target in generate_seats()) {
        let difference = SetDifference::compute(&base, &target);
        prop_assert_eq!(ValidatorSet::new(base).unwrap().apply_difference(&difference), ValidatorSet::new(target));
    }

    #[test]
    fn bitmap_lists_exactly_its_signers(signers in prop::collection::btree_set((0_u16..45).prop_map(SeatIndex), 0..45)) {
        let bitmap = SignerBitmap::from_signers(45, signers.iter().copied());
        prop_assert_eq!(Vec::from_iter(bitmap.iter()), Vec::from_iter(signers));
    }
}
