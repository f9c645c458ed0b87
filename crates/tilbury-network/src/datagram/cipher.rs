//! Packet protection: `path_id: u64, packet_number: u64`, then the content under ChaCha20-Poly1305.
//!
//! Each direction has its own key, and never repeats a packet number, which is the nonce. Unlike AES-GCM, this cipher
//! needs no key update after some number of packets (RFC 9001, section 6.6).

use bytes::{Buf, BufMut};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

const HEADER_SIZE: usize = 16;
/// Bytes that protection adds to the content.
pub(crate) const CIPHER_OVERHEAD: usize = HEADER_SIZE + ring::aead::MAX_TAG_LEN;

/// The path ID and the key of one direction.
pub(crate) type Secret = [u8; 8 + 32];

#[derive(Debug)]
pub(crate) struct Cipher {
    pub(crate) path_id: u64,
    key: LessSafeKey,
}

fn build_nonce(packet_number: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    (&mut nonce[..]).put_u64_le(packet_number);
    Nonce::assume_unique_for_key(nonce)
}

/// Returns the path ID that `packet` claims.
pub(crate) fn read_path_id(mut packet: &[u8]) -> Option<u64> {
    packet.try_get_u64_le().ok()
}

impl Cipher {
    pub(crate) fn new(secret: &Secret) -> Self {
        let mut input = &secret[..];
        let path_id = input.get_u64_le();
        Self { path_id, key: LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, input).expect("a key has 32 bytes")) }
    }

    /// Returns the packet with `content`. The caller never repeats `packet_number`.
    pub(crate) fn seal_packet(&self, packet_number: u64, content: &[u8]) -> Vec<u8> {
        let mut packet = Vec::with_capacity(content.len() + CIPHER_OVERHEAD);
        packet.put_u64_le(self.path_id);
        packet.put_u64_le(packet_number);
        packet.put_slice(content);
        let (header, body) = packet.split_at_mut(HEADER_SIZE);
        let tag = self.key.seal_in_place_separate_tag(build_nonce(packet_number), Aad::from(header), body);
        packet.put_slice(tag.expect("a packet is below the cipher's size limit").as_ref());
        packet
    }

    /// Returns the number and the content of `packet`, if it is authentic.
    pub(crate) fn open_packet<'a>(&self, packet: &'a mut [u8]) -> Option<(u64, &'a [u8])> {
        let (header, body) = packet.split_at_mut_checked(HEADER_SIZE)?;
        let packet_number = (&header[8..]).get_u64_le();
        Some((packet_number, self.key.open_in_place(build_nonce(packet_number), Aad::from(header), body).ok()?))
    }
}

/// The packet numbers that have arrived. Numbers start at 1.
#[derive(Debug, Default)]
pub(crate) struct ReplayWindow {
    pub(crate) highest_number: u64,
    /// Bit `i` stands for `highest_number - i`.
    bitmap: u128,
}

impl ReplayWindow {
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
        let cipher = Cipher::new(&[1; 40]);
        let packet = cipher.seal_packet(7, b"vote");
        assert_eq!(cipher.open_packet(&mut packet.clone()), Some((7, &b"vote"[..])));
        assert_eq!(Cipher::new(&[2; 40]).open_packet(&mut packet.clone()), None);
        for index in 0..packet.len() {
            let mut changed = packet.clone();
            changed[index] ^= 1;
            assert_eq!(cipher.open_packet(&mut changed), None);
            assert_eq!(cipher.open_packet(&mut packet.clone()[..index]), None);
        }
    }

    #[test]
    fn accepts_each_number_once_within_the_window() {
        let mut window = ReplayWindow::default();
        let accepted = [2, 1, 2, 1, 200, 73, 72, 73, u64::MAX, 200].map(|number| window.insert_number(number));
        assert_eq!(accepted, [true, true, false, false, true, true, false, false, true, false]);
    }
}
