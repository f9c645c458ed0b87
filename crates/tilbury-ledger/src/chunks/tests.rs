//! Checks that the parts of trees and lists of any shape verify, and that no other encoding does.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tilbury_types::{Hash, encode};

use super::list_page::{ListPage, PAGE_LENGTH};
use super::subtree::{LEAVES_SIZE_LIMIT, Subtree};
use crate::state::entry_set::EntryList;
use crate::state::snapshot_sections::ListDigest;
use crate::state::tree::tests::TestLeaf;
use crate::state::tree::{Leaf, Located, Tree};

const LEAF_SIZE: usize = 40;

/// Returns sorted leaves. Each of `groups` is a number of leaves, and the bytes with which their paths start.
fn generate_leaves(groups: &[(usize, &[u8])]) -> Vec<TestLeaf> {
    let (mut random, mut leaves) = (StdRng::seed_from_u64(0), Vec::new());
    for prefix in groups.iter().flat_map(|(count, prefix)| std::iter::repeat_n(prefix, *count)) {
        let mut path = Hash(random.random());
        path.0[..prefix.len()].copy_from_slice(prefix);
        leaves.push(TestLeaf { path, value: 7 });
    }
    leaves.sort_by_key(|leaf| leaf.path);
    leaves
}

/// Returns each part of the tree of `leaves` with its encoding, the top part first. Asserts that they verify and hold `leaves`.
fn list_verified_parts(leaves: &[TestLeaf]) -> Vec<(Subtree, Vec<u8>)> {
    let (mut tree, mut encodings) = (Tree::default(), BTreeMap::new());
    tree.update_sorted(&Vec::from_iter(leaves.iter().cloned().map(Located::new)));
    let top = Subtree::for_tree::<TestLeaf>("test", tree.get_digest()).unwrap();
    let write_part = &mut |id, bytes: &[u8]| {
        encodings.insert(id, bytes.to_vec());
        Ok(())
    };
    let top_bytes = top.encode_tree(leaves.iter(), &|leaf: &TestLeaf| tree.prove(&leaf.path).1, write_part).unwrap();
    let (mut parts, mut decoded_leaves) = (vec![(top, top_bytes)], Vec::new());
    for index in 0.. {
        let Some((part, bytes)) = parts.get(index) else { break };
        assert!(bytes.len() <= part.get_max_size());
        decoded_leaves.extend(part.decode_part::<TestLeaf>(bytes).unwrap().leaves);
        let children = part.verify_bytes(bytes).unwrap();
        parts.extend(children.into_iter().map(|child| (child, encodings.remove(&child.compute_id()).unwrap())));
    }
    decoded_leaves.sort_by_key(|leaf| leaf.path);
    assert!(encodings.is_empty() && decoded_leaves == leaves);
    parts
}

#[test]
fn tree_has_an_index_from_16385_leaves_on() {
    let count_parts = |leaf_count| list_verified_parts(&generate_leaves(&[(leaf_count, &[])])).len();
    assert_eq!([1, 2, 16_384, 16_385, 40_000].map(count_parts), [1, 1, 1, 3, 5]);
}

/// One of eight slots overflows, one has a leaf that moves up, and two have a leaf each that does not.
fn generate_skewed_leaves() -> Vec<TestLeaf> {
    generate_leaves(&[(120_000, &[0, 5]), (1, &[0x50]), (1, &[0xc0]), (1, &[0xe0])])
}

#[test]
fn leaves_with_a_common_prefix_are_split_into_bounded_parts() {
    let parts = list_verified_parts(&generate_skewed_leaves());
    assert_eq!(parts.iter().filter(|(_, bytes)| bytes.len() > LEAVES_SIZE_LIMIT).count(), 2);
    assert!(parts.iter().all(|(_, bytes)| bytes.len() < LEAVES_SIZE_LIMIT + 2000));
}

#[test]
fn changed_truncated_or_extended_part_of_a_tree_is_rejected() {
    for (part, bytes) in list_verified_parts(&generate_skewed_leaves()) {
        let last_positions =
            (bytes.len().saturating_sub(1100)..bytes.len()).step_by(if bytes.len() < 1100 { 1 } else { 97 });
        for position in last_positions.chain([0, bytes.len() / 2]) {
            let mut changed_bytes = bytes.clone();
            changed_bytes[position] ^= 1;
            assert!(part.verify_bytes(&changed_bytes).is_err(), "byte {position} of {}", bytes.len());
        }
        let extended_bytes = [&bytes[..], &[0; 32]].concat();
        for other_bytes in
            [&bytes[LEAF_SIZE..], &bytes[..bytes.len() - LEAF_SIZE], &bytes[..bytes.len() - 32], &extended_bytes]
        {
            assert!(part.verify_bytes(other_bytes).is_err(), "{} of {} bytes", other_bytes.len(), bytes.len());
        }
    }
}

/// Such a part would lead to the right root, but to children that no honest peer holds.
#[test]
fn leaf_cannot_be_exchanged_with_its_hash() {
    let leaves = generate_skewed_leaves();
    let (index, bytes) = list_verified_parts(&leaves).swap_remove(0);
    for leaf in &leaves[leaves.len() - 3..] {
        let forms = [encode(&(1u8, leaf.compute_hash())), encode(&(2u8, leaf))];
        let find_form = |form_index: usize| {
            Some((form_index, bytes.windows(forms[form_index].len()).position(|it| it == forms[form_index])?))
        };
        let (form_index, offset) = (0..2).find_map(find_form).unwrap();
        let other_bytes =
            [&bytes[..offset], &forms[1 - form_index], &bytes[offset + forms[form_index].len()..]].concat();
        assert!(index.verify_bytes(&other_bytes).is_err());
    }
    let leaves = generate_leaves(&[(1, &[0]), (1, &[0xff])]);
    let (part, _) = list_verified_parts(&leaves).swap_remove(0);
    assert!(part.verify_bytes(&encode(&(&leaves[0], leaves[1].compute_hash()))).is_err());
}

#[test]
fn pages_of_a_list_verify_backwards_and_reject_any_change() {
    let mut random = StdRng::seed_from_u64(0);
    for length in (1..9).chain([PAGE_LENGTH, PAGE_LENGTH + 1, 3 * PAGE_LENGTH - 1]) {
        let entries = Vec::from_iter((0..length).flat_map(|_| random.random::<[u8; 16]>()));
        let (list, mut encodings) = (EntryList::read_from(&mut &entries[..], length).unwrap(), BTreeMap::new());
        let last_page = ListPage::for_list("test", ListDigest { length, hash: list.get_hash() });
        let write_part = |id, bytes: &[u8]| encodings.insert(id, bytes.to_vec()).map_or(Ok(()), Err);
        let last_bytes = last_page.encode_list(&list, write_part).unwrap();
        encodings.insert(last_page.compute_id(), last_bytes);
        let (mut next_page, mut verified_entries) = (Some(last_page), Vec::new());
        let mut known_ids = last_page.iterate_earlier_pages().map(|(id, _)| id);
        while let Some(page) = next_page {
            let bytes = encodings.remove(&page.compute_id()).unwrap();
            for position in (0..bytes.len().min(35)).chain([bytes.len() - 1]) {
                let mut changed_bytes = bytes.clone();
                changed_bytes[position] ^= 1;
                assert!(page.verify_bytes(&changed_bytes).is_err(), "byte {position} in a list of {length}");
            }
            verified_entries.insert(0, ListPage::strip_midstate(&bytes).to_vec());
            next_page = page.verify_bytes(&bytes).unwrap();
            assert_eq!(next_page.map(|page| page.compute_id()), known_ids.next());
        }
        assert!(encodings.is_empty() && verified_entries.concat() == entries);
    }
}
