//! The division of a message into segments, and their erasure code. Any `data_count` segments restore the message.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use reed_solomon_simd::rate::{HighRateDecoder, HighRateEncoder, RateDecoder, RateEncoder};

use super::engine::ShortCodeEngine;
use crate::limits::MAX_SEGMENTED_MESSAGE_SIZE;

/// It bounds the number of segments of a message. Every path with datagrams carries twice as much.
const MIN_SEGMENT_SIZE: usize = 512;
/// Probability of losing a message, to which parity is added. A block of 250,000 transfers/s has about 500 batches, so most
/// voters then lack none.
const MAX_FAILURE_PROBABILITY: f64 = 0.0005;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Geometry {
    pub(super) message_size: usize,
    pub(super) segment_size: usize,
    pub(super) data_count: usize,
    /// The number of parity segments of the code. Each peer gets as many of the first ones as its path needs.
    pub(super) max_parity_count: usize,
}

impl Geometry {
    /// Returns the geometry with segments of `segment_size`, if it is valid. The code has symbols of two bytes.
    pub(super) fn new(message_size: usize, segment_size: usize) -> Option<Self> {
        let is_valid = (1..=MAX_SEGMENTED_MESSAGE_SIZE).contains(&message_size)
            && segment_size >= MIN_SEGMENT_SIZE
            && segment_size.is_multiple_of(2);
        is_valid.then(|| {
            let data_count = message_size.div_ceil(segment_size);
            Self { message_size, segment_size, data_count, max_parity_count: data_count / 4 + 2 }
        })
    }

    /// Returns the geometry with the fewest segments of at most `max_segment_size`, and the least padding.
    pub(super) fn fit_message(message_size: usize, max_segment_size: usize) -> Option<Self> {
        let data_count = Self::new(message_size, max_segment_size & !1)?.data_count;
        Self::new(message_size, message_size.div_ceil(data_count).next_multiple_of(2))
    }

    /// Returns the number of parity segments that a path needs if it loses each packet with `loss_probability`.
    pub(super) fn compute_parity_count(self, loss_probability: f64) -> usize {
        let is_sufficient = |parity_count: &usize| {
            let packet_count = self.data_count + parity_count;
            // The terms of the binomial distribution, from no loss up to `parity_count` losses.
            let mut term = (1.0 - loss_probability).powi(packet_count as i32);
            let mut success_probability = term;
            for lost_count in 1..=*parity_count {
                term *= (packet_count + 1 - lost_count) as f64 / lost_count as f64;
                term *= loss_probability / (1.0 - loss_probability);
                success_probability += term;
            }
            1.0 - success_probability <= MAX_FAILURE_PROBABILITY
        };
        (0..self.max_parity_count).find(is_sufficient).unwrap_or(self.max_parity_count)
    }
}

/// The parity segments of a message, by their index minus `data_count`.
type Parity = Arc<[Vec<u8>]>;

/// A payload whose parity is computed once for all peers, when the first one needs it.
#[derive(Debug)]
pub(crate) struct CodedPayload {
    pub(crate) bytes: Bytes,
    /// Paths with different MTUs have different geometries.
    parities: Mutex<Vec<(Geometry, Parity)>>,
}

impl CodedPayload {
    pub(crate) fn new(bytes: Bytes) -> Self {
        Self { bytes, parities: Mutex::default() }
    }

    /// Appends the segment `index` to `output`.
    pub(super) fn append_segment(&self, geometry: Geometry, index: usize, output: &mut Vec<u8>) {
        let end = output.len() + geometry.segment_size;
        match self.bytes.chunks(geometry.segment_size).nth(index) {
            Some(data) => output.extend_from_slice(data),
            None => output.extend_from_slice(&self.get_or_compute_parity(geometry)[index - geometry.data_count]),
        }
        output.resize(end, 0);
    }

    fn get_or_compute_parity(&self, geometry: Geometry) -> Parity {
        let mut parities = self.parities.lock();
        if let Some((_, parity)) = parities.iter().find(|(other, _)| *other == geometry) {
            return parity.clone();
        }
        let parity = self.compute_parity(geometry).expect("the code supports every valid geometry");
        parities.push((geometry, parity.clone()));
        parity
    }

    fn compute_parity(&self, geometry: Geometry) -> Result<Parity, reed_solomon_simd::Error> {
        let Geometry { segment_size, data_count, max_parity_count, .. } = geometry;
        let mut encoder =
            HighRateEncoder::new(data_count, max_parity_count, segment_size, ShortCodeEngine::default(), None)?;
        let mut segment = Vec::new();
        for index in 0..data_count {
            segment.clear();
            self.append_segment(geometry, index, &mut segment);
            encoder.add_original_shard(&segment)?;
        }
        Ok(encoder.encode()?.recovery_iter().map(Vec::from).collect())
    }
}

/// The segments of one message that have arrived.
#[derive(Debug)]
pub(super) struct SegmentBuffer {
    pub(super) geometry: Geometry,
    /// The data segments up to the highest one that has arrived, with zeros for the missing ones.
    data: Vec<u8>,
    parity: Vec<(usize, Vec<u8>)>,
    /// By index.
    has_segment: Vec<bool>,
    received_count: usize,
}

impl SegmentBuffer {
    pub(super) fn new(geometry: Geometry) -> Self {
        Self {
            geometry,
            data: Vec::with_capacity(geometry.data_count * geometry.segment_size),
            parity: Vec::new(),
            has_segment: vec![false; geometry.data_count + geometry.max_parity_count],
            received_count: 0,
        }
    }

    /// Stores `segment`, which has the size of the geometry, unless `index` is invalid or repeated.
    pub(super) fn insert_segment(&mut self, index: usize, segment: &[u8]) {
        let Some(has_segment @ false) = self.has_segment.get_mut(index) else { return };
        *has_segment = true;
        self.received_count += 1;
        match index.checked_sub(self.geometry.data_count) {
            Some(parity_index) => self.parity.push((parity_index, segment.to_vec())),
            None => self.write_data(index, segment),
        }
    }

    fn write_data(&mut self, index: usize, segment: &[u8]) {
        let offset = index * segment.len();
        if offset < self.data.len() {
            self.data[offset..][..segment.len()].copy_from_slice(segment);
        } else {
            self.data.resize(offset, 0);
            self.data.extend_from_slice(segment);
        }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.received_count >= self.geometry.data_count
    }

    /// Returns the message of a complete buffer.
    pub(super) fn into_payload(mut self) -> Bytes {
        if !self.parity.is_empty() {
            self.restore_data().expect("a complete buffer has enough distinct segments of one size");
        }
        self.data.truncate(self.geometry.message_size);
        self.data.into()
    }

    fn restore_data(&mut self) -> Result<(), reed_solomon_simd::Error> {
        let Geometry { segment_size, data_count, max_parity_count, .. } = self.geometry;
        let mut decoder =
            HighRateDecoder::new(data_count, max_parity_count, segment_size, ShortCodeEngine::default(), None)?;
        for (index, segment) in self.data.chunks(segment_size).enumerate().filter(|(index, _)| self.has_segment[*index])
        {
            decoder.add_original_shard(index, segment)?;
        }
        for (index, segment) in &self.parity {
            decoder.add_recovery_shard(*index, segment)?;
        }
        decoder.decode()?.restored_original_iter().for_each(|(index, segment)| self.write_data(index, segment));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;

    use super::*;

    #[test]
    fn any_segments_restore_a_message_once_there_are_as_many_as_data_segments() {
        let mut random = StdRng::seed_from_u64(1);
        for message_size in [1169, 1405, 8905, 65_001, MAX_SEGMENTED_MESSAGE_SIZE] {
            let payload = CodedPayload::new((0..message_size).map(|index| (index % 251) as u8).collect());
            for max_segment_size in [1157, 1405, 8905].repeat(5) {
                let geometry = Geometry::fit_message(message_size, max_segment_size).unwrap();
                assert!(geometry.segment_size <= max_segment_size);
                let mut indices = Vec::from_iter(0..geometry.data_count + geometry.max_parity_count);
                indices.shuffle(&mut random);
                let mut buffer = SegmentBuffer::new(geometry);
                for index in &indices[..geometry.data_count] {
                    assert!(!buffer.is_complete());
                    let mut segment = Vec::new();
                    payload.append_segment(geometry, *index, &mut segment);
                    for inserted_index in [*index, *index, indices.len()] {
                        buffer.insert_segment(inserted_index, &segment);
                    }
                }
                assert!(buffer.is_complete());
                assert!(buffer.into_payload() == payload.bytes, "{geometry:?}, indices {indices:?}");
            }
        }
    }

    #[test]
    fn parity_grows_with_the_loss_up_to_its_limit() {
        let list_parity_counts = |max_segment_size| {
            let geometry = Geometry::fit_message(60_000, max_segment_size).unwrap();
            [0.0, 0.000_01, 0.001, 0.01, 0.03, 0.5, 1.0].map(|it| geometry.compute_parity_count(it))
        };
        assert_eq!(list_parity_counts(8905), [0, 0, 1, 2, 3, 3, 3]);
        assert_eq!(list_parity_counts(1405), [0, 0, 2, 4, 7, 12, 12]);
    }

    #[test]
    fn rejects_invalid_geometries() {
        for (message_size, segment_size) in [(0, 1000), (MAX_SEGMENTED_MESSAGE_SIZE + 1, 1000), (9, 510), (9, 999)] {
            assert_eq!(Geometry::new(message_size, segment_size), None);
        }
    }
}
