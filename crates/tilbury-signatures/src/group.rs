//! The verification of a group, and the search for its invalid signatures.

use std::ops::Range;

use ed25519_zebra::{Signature, VerificationKeyBytes, batch};

use crate::equations::Equations;
use crate::point::Point;
use crate::{Backend, Hint, SignedMessage};

/// Number of signatures below which zebra is faster, because the 256 doublings of a sum are not vectorized.
const MIN_GROUP_SIZE: usize = 8;

/// Signatures that have not been accepted yet.
enum Suspect {
    /// A range that has an invalid signature, with the sum of its equations.
    Combined(Range<usize>, Point),
    /// A range whose signatures zebra verifies one by one.
    Separate(Range<usize>),
}

/// Signatures that are verified together.
pub struct Group<'a> {
    messages: &'a [SignedMessage],
    /// `None` if zebra verifies the group.
    equations: Option<Equations>,
    /// Disjoint ranges in descending order. Every signature outside them is valid, or was reported or skipped.
    suspects: Vec<Suspect>,
    separate_count: usize,
}

impl<'a> Group<'a> {
    /// Verifies the combination of all `messages`. If they are valid, no other method has any work left.
    pub fn new(backend: Backend, messages: &'a [SignedMessage]) -> Self {
        let mut group = Self { messages, equations: None, suspects: Vec::new(), separate_count: 0 };
        let range = 0..messages.len();
        if backend != Backend::ZEBRA && messages.len() >= MIN_GROUP_SIZE {
            let equations = Equations::new(backend, messages);
            let sum = equations.sum_range(range.clone());
            group.suspects.extend(find_suspect(&equations, range, sum));
            group.equations = Some(equations);
        } else if messages.len() <= 1 || !verify_with_zebra(messages) {
            group.suspects.push(Suspect::Separate(range));
        }
        group
    }

    /// Returns the index of the first invalid signature from `start` on, or `None` if all of those are valid.
    ///
    /// The signatures before `start` are skipped for good, so each call needs a `start` above the previous result.
    /// Finding one invalid signature costs about as much as [`Self::new`] does with hints, however many follow it.
    pub fn find_next_invalid(&mut self, start: usize) -> Option<usize> {
        loop {
            match self.suspects.pop()? {
                Suspect::Combined(range, _) if range.end <= start => {}
                Suspect::Combined(range, sum) => self.bisect_range(range, &sum),
                Suspect::Separate(range) => {
                    for index in range.start.max(start)..range.end {
                        self.separate_count += 1;
                        if !self.messages[index].is_valid() {
                            self.suspects.push(Suspect::Separate(index + 1..range.end));
                            return Some(index);
                        }
                    }
                }
            }
        }
    }

    /// Replaces `range`, whose equations have the failing `sum`, by those of its halves that fail.
    fn bisect_range(&mut self, range: Range<usize>, sum: &Point) {
        let equations = self.equations.as_ref().expect("only equations yield a sum");
        let middle = range.start.midpoint(range.end);
        let left_sum = equations.sum_range(range.start..middle);
        // The weights are the same, so the right half costs one subtraction.
        let right = find_suspect(equations, middle..range.end, sum.subtract_point(&left_sum));
        let left = find_suspect(equations, range.start..middle, left_sum);
        self.suspects.extend(right.into_iter().chain(left));
    }

    /// Returns whether the group can create hints. It cannot if zebra verified it.
    pub fn has_hints(&self) -> bool {
        self.equations.is_some()
    }

    /// Returns the hint that saves other verifiers the square roots of the signature `index`. It is [`Hint::NONE`]
    /// unless [`Self::has_hints`].
    pub fn create_hint(&self, index: usize) -> Hint {
        self.equations.as_ref().map_or(Hint::NONE, |equations| equations.create_hint(index))
    }

    /// Returns the number of commitments and distinct keys that had no correct hint, or `None` if zebra verified the
    /// group.
    pub fn count_roots(&self) -> Option<usize> {
        self.equations.as_ref().map(Equations::count_roots)
    }

    /// Returns the number of signatures that zebra has verified one by one so far, at about 15 times the usual cost.
    pub fn count_separate_checks(&self) -> usize {
        self.separate_count
    }
}

/// Returns `None` if all signatures of `range`, whose equations have `sum`, are valid.
fn find_suspect(equations: &Equations, range: Range<usize>, sum: Point) -> Option<Suspect> {
    if equations.is_range_valid(range.clone(), &sum) {
        None
    } else if range.len() < MIN_GROUP_SIZE {
        Some(Suspect::Separate(range))
    } else {
        Some(Suspect::Combined(range, sum))
    }
}

fn verify_with_zebra(messages: &[SignedMessage]) -> bool {
    let mut verifier = batch::Verifier::new();
    for SignedMessage { key, signature, message, .. } in messages {
        verifier.queue((VerificationKeyBytes::from(*key), Signature::from(*signature), message));
    }
    verifier.verify(rand::rng()).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::known_answers::sign_message;

    #[test]
    fn zebra_overrules_a_false_rejection() {
        let valid = Vec::from_iter((0..20).map(sign_message));
        let mut changed = valid.clone();
        changed[13].message[0] ^= 1;
        // The equations reject a signature that the group's own messages have intact, as a defect would.
        let mut group = Group { messages: &valid, ..Group::new(Backend::get_default(), &changed) };
        assert_eq!(group.find_next_invalid(0), None);
        assert!(group.count_separate_checks() > 0);
    }
}
