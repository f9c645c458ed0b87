//! Packet protection: `path_id: u64, packet_number: u64`, then the encrypted content.
//!
//! Each direction has its own keys, and never repeats a packet number, which is the nonce. Shards use ChaCha20-Poly1305.
//! Segments use AES-128-GCM, which is several times as fast, but needs a new key after some number of packets (RFC 9001,
//! section 6.6). The packet number selects that key, so a change needs no message.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut};
use ring::aead::{AES_128_GCM, Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Prk};

const HEADER_SIZE: usize = 16;
/// Bytes that protection adds to the content.
pub(crate) const CIPHER_OVERHEAD: usize = HEADER_SIZE + ring::aead::MAX_TAG_LEN;

/// The bit that is set in the packet number of a segment. Segments have their own numbers, because other packets overtake
/// them, and the kernel selects a socket by this bit.
pub(crate) const SEGMENT_FLAG: u64 = 1 << 63;
/// Number of segments under one key. It is half of RFC 9001's limit for packets of any size.
const SEGMENTS_PER_KEY: u64 = 1 << 22;

/// The secrets of one direction.
pub(crate) struct Secret {
    /// The path ID and the key of shards.
    pub(crate) shards: [u8; 8 + 32],
    /// What the keys of segments are derived from.
    pub(crate) segments: [u8; 32],
}

#[cfg(test)]
impl Secret {
    pub(crate) fn fill_with(byte: u8) -> Self {
        Self { shards: [byte; _], segments: [byte; _] }
    }
}

#[derive(Debug)]
pub(crate) struct Cipher {
    pub(crate) path_id: u64,
    shard_key: LessSafeKey,
    segment_secret: Prk,
    /// The most recently used key of segments, with its index.
    segment_key: Option<(u64, LessSafeKey)>,
}

fn build_nonce(packet_number: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    (&mut nonce[..]).put_u64_le(packet_number);
    Nonce::assume_unique_for_key(nonce)
}

/// Returns the path ID and the packet number that `packet` claims.
pub(crate) fn read_header(mut packet: &[u8]) -> Option<(u64, u64)> {
    Some((packet.try_get_u64_le().ok()?, packet.try_get_u64_le().ok()?))
}

impl Cipher {
    pub(crate) fn new(secret: &Secret) -> Self {
        let mut input = &secret.shards[..];
        Self {
            path_id: input.get_u64_le(),
            shard_key: LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, input).expect("a key has 32 bytes")),
            segment_secret: Prk::new_less_safe(HKDF_SHA256, &secret.segments),
            segment_key: None,
        }
    }

    fn select_key(&mut self, packet_number: u64) -> &LessSafeKey {
        if packet_number & SEGMENT_FLAG == 0 {
            return &self.shard_key;
        }
        let key_index = (packet_number & !SEGMENT_FLAG) / SEGMENTS_PER_KEY;
        let derive_key = || {
            let info = [&key_index.to_le_bytes()[..]];
            let material = self.segment_secret.expand(&info, &AES_128_GCM).expect("a key is below HKDF's size limit");
            (key_index, LessSafeKey::new(material.into()))
        };
        self.segment_key.take_if(|(index, _)| *index != key_index);
        &self.segment_key.get_or_insert_with(derive_key).1
    }

    /// Returns the packet with `content`. The caller never repeats `packet_number`.
    pub(crate) fn seal_packet(&mut self, packet_number: u64, content: &[u8]) -> Vec<u8> {
        let mut packet = Vec::with_capacity(content.len() + CIPHER_OVERHEAD);
        self.append_packet(packet_number, &mut packet, |output| output.put_slice(content));
        packet
    }

    /// Appends a packet to `output`, with the content that `append_content` appends to that.
    pub(crate) fn append_packet(
        &mut self,
        packet_number: u64,
        output: &mut Vec<u8>,
        append_content: impl FnOnce(&mut Vec<u8>),
    ) {
        let offset = output.len();
        output.put_u64_le(self.path_id);
        output.put_u64_le(packet_number);
        append_content(output);
        let (header, body) = output[offset..].split_at_mut(HEADER_SIZE);
        let tag = self.select_key(packet_number).seal_in_place_separate_tag(
            build_nonce(packet_number),
            Aad::from(header),
            body,
        );
        output.put_slice(tag.expect("a packet is below the cipher's size limit").as_ref());
    }

    /// Returns the number and the content of `packet`, if it is authentic.
    pub(crate) fn open_packet<'a>(&mut self, packet: &'a mut [u8]) -> Option<(u64, &'a [u8])> {
        let (header, body) = packet.split_at_mut_checked(HEADER_SIZE)?;
        let packet_number = (&header[8..]).get_u64_le();
        Some((
            packet_number,
            self.select_key(packet_number).open_in_place(build_nonce(packet_number), Aad::from(header), body).ok()?,
        ))
    }
}

/// The latest numbers of packets or messages that have arrived. Numbers start at 1.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReplayWindow {
    pub(crate) highest_number: u64,
    /// Bit `i` stands for `highest_number - i`.
    bitmap: u128,
}

impl ReplayWindow {
    pub(crate) const LENGTH: u64 = u128::BITS as u64;

    /// Returns whether `number` has arrived and is within the window.
    pub(crate) fn contains_number(&self, number: u64) -> bool {
        let distance = self.highest_number.checked_sub(number);
        distance.is_some_and(|distance| distance < Self::LENGTH && self.bitmap >> distance & 1 == 1)
    }

    /// Records `packet_number`, and returns whether it is new and within the window.
    pub(crate) fn insert_number(&mut self, packet_number: u64) -> bool {
        let to_shift = |distance: u64| u32::try_from(distance).unwrap_or(u32::MAX);
        if packet_number > self.highest_number {
            self.bitmap = self.bitmap.unbounded_shl(to_shift(packet_number - self.highest_number));
            self.highest_number = packet_number;
        }
        let new_bit = 1u128.unbounded_shl(to_shift(self.highest_number - packet_number)) & !self.bitmap;
        self.bitmap |= new_bit;
        new_bit != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opens_only_an_unchanged_packet_of_its_own_key() {
        let [mut sender, mut receiver, mut other] = [1, 1, 2].map(|byte| Cipher::new(&Secret::fill_with(byte)));
        for number in [7, SEGMENT_FLAG | 7, SEGMENT_FLAG | SEGMENTS_PER_KEY, SEGMENT_FLAG | 8] {
            let packet = sender.seal_packet(number, b"vote");
            assert_eq!(receiver.open_packet(&mut packet.clone()), Some((number, &b"vote"[..])));
            assert_eq!(other.open_packet(&mut packet.clone()), None);
            for index in 0..packet.len() {
                let mut changed = packet.clone();
                changed[index] ^= 0x80;
                assert_eq!(receiver.open_packet(&mut changed), None);
                assert_eq!(receiver.open_packet(&mut packet.clone()[..index]), None);
            }
        }
    }

    #[test]
    fn accepts_each_number_once_within_the_window() {
        let mut window = ReplayWindow::default();
        let accepted = [2, 1, 2, 1, 200, 73, 72, 73, u64::MAX, 200].map(|number| window.insert_number(number));
        assert_eq!(accepted, [true, true, false, false, true, true, false, false, true, false]);
    }
}
