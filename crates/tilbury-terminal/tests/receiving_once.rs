//! The references of sales, and the ownership of a lane's payments.

use tilbury_terminal::ownership::{Backlog, LaneStatus, Ownership};
use tilbury_terminal::sale::{encode_nonce, join_reference, split_reference};
use tilbury_types::StoreId;

const LANE_LENGTH: u32 = 7;

fn create_store_id(index: u8) -> StoreId {
    format!("{index:02x}").repeat(16).parse().unwrap()
}

/// Returns the payments that the store `store_id` pays in `lane`, whose entries are the stores of its assignments.
fn list_payouts(store_id: StoreId, backlog: Backlog, lane: &[Option<StoreId>]) -> Vec<u64> {
    let get_assignment = |sequence: u64| lane.get(sequence as usize - 1).copied();
    let mut ownership = Ownership { store_id, status: LaneStatus::Waiting(backlog) };
    let mut next_sequence = 1;
    let mut payouts = Vec::new();
    loop {
        assert_eq!(ownership.to_string().parse(), Ok(ownership));
        if let Some(mut search) = ownership.start_search(next_sequence) {
            let mut assignments = lane[next_sequence as usize - 1..].iter();
            let Some(activation) = assignments.find_map(|store| search.examine_payment(*store)) else { return payouts };
            ownership = activation.ownership;
            next_sequence = activation.next_sequence;
        }
        match get_assignment(next_sequence) {
            None => return payouts,
            Some(store) if ownership.is_replaced_by(next_sequence, store) => {
                ownership = ownership.with_status(LaneStatus::Replaced);
            }
            Some(store) => {
                payouts.extend(store.is_none().then_some(next_sequence));
                next_sequence += 1;
            }
        }
    }
}

#[test]
fn each_payment_of_every_short_lane_belongs_to_the_store_of_the_last_assignment() {
    let store_ids = [1, 2].map(create_store_id);
    let entries = [None, Some(store_ids[0]), Some(store_ids[1])];
    for number in 0..3_usize.pow(LANE_LENGTH) {
        let lane = Vec::from_iter((0..LANE_LENGTH).map(|index| entries[number / 3_usize.pow(index) % 3]));
        // Both stores can be conversions of one database of an earlier release.
        for backlog in [Backlog::Foreign, Backlog::Inherited] {
            let first_store = lane.iter().find_map(|store| *store).filter(|_| backlog == Backlog::Inherited);
            let find_owner = |index: usize| lane[..index].iter().rev().find_map(|store| *store).or(first_store);
            for store_id in store_ids {
                let indices =
                    (0..lane.len()).filter(|&index| lane[index].is_none() && find_owner(index) == Some(store_id));
                let expected_payouts = Vec::from_iter(indices.map(|index| index as u64 + 1));
                assert_eq!(list_payouts(store_id, backlog, &lane), expected_payouts, "{backlog:?} in {lane:?}");
            }
        }
    }
}

#[test]
fn reference_splits_only_at_a_whole_nonce() {
    assert_eq!(&encode_nonce(u64::MAX), b"zzzzzzzzzzzzf");
    let nonce = encode_nonce(1 << 5);
    for name in [&b""[..], b"INV~1", b"A~0000000000000"] {
        assert_eq!(split_reference(&join_reference(name, &nonce)), (name, Some(nonce)));
    }
    for reference in [&b"0000000000000"[..], b"A~000000000000", b"A~000000000000U", b"A-0000000000000"] {
        assert_eq!(split_reference(reference), (reference, None));
    }
}
