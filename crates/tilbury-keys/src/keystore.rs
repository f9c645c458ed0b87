//! Encrypted key files in the format of EIP-2335.
//!
//! A vote key's file has only the standard's fields. That of an Ed25519 key encrypts its seed, and has a further field, `kind`.

use aes::cipher::{KeyIvInit, StreamCipher};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use unicode_normalization::UnicodeNormalization;

use crate::{KeyFileCause, KeyKind, SecretKey};

const KEYSTORE_VERSION: u8 = 4;
const DERIVED_KEY_SIZE: usize = 32;
/// The standard's cost parameter of scrypt, which needs 256 MiB.
const SCRYPT_N: u32 = 1 << 18;
/// The highest `n * r * p` of scrypt, which needs up to 1 GiB, and the highest iteration count of PBKDF2.
const MAX_KDF_COST: u32 = 1 << 23;

#[derive(Serialize, Deserialize)]
pub(crate) struct Keystore {
    crypto: Crypto,
    #[serde(skip_serializing_if = "Option::is_none")]
    kind: Option<KeyKind>,
    #[serde(with = "hex")]
    pubkey: Vec<u8>,
    path: String,
    uuid: String,
    version: u8,
}

#[derive(Serialize, Deserialize)]
struct Crypto {
    kdf: Module<Kdf>,
    checksum: Module<Checksum>,
    cipher: Module<Cipher>,
}

#[derive(Serialize, Deserialize)]
struct Module<F> {
    #[serde(flatten)]
    function: F,
    #[serde(with = "hex")]
    message: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "function", content = "params", rename_all = "lowercase")]
enum Kdf {
    Scrypt {
        dklen: usize,
        n: u32,
        r: u32,
        p: u32,
        #[serde(with = "hex")]
        salt: Vec<u8>,
    },
    Pbkdf2 {
        dklen: usize,
        c: u32,
        prf: String,
        #[serde(with = "hex")]
        salt: Vec<u8>,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "function", content = "params", rename_all = "lowercase")]
enum Checksum {
    Sha256 {},
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "function", content = "params")]
enum Cipher {
    #[serde(rename = "aes-128-ctr")]
    Aes128Ctr {
        #[serde(with = "hex")]
        iv: [u8; 16],
    },
}

/// The cipher's key, and the checksum's.
type DerivedKey = [[u8; 16]; 2];

/// Returns `passphrase` in the normal form NFKD, without control codes.
pub(crate) fn normalize_passphrase(passphrase: &str) -> String {
    passphrase.nfkd().filter(|character| !character.is_control()).collect()
}

impl Kdf {
    /// Returns `None` if the parameters are invalid or above [`MAX_KDF_COST`].
    fn derive_key(&self, passphrase: &str) -> Option<DerivedKey> {
        let (password, mut key) = (normalize_passphrase(passphrase).into_bytes(), DerivedKey::default());
        match *self {
            Self::Scrypt { dklen: DERIVED_KEY_SIZE, n, r, p, ref salt }
                if n.is_power_of_two() && n.saturating_mul(r).saturating_mul(p) <= MAX_KDF_COST =>
            {
                let parameters = scrypt::Params::new(n.ilog2() as u8, r, p).ok()?;
                scrypt::scrypt(&password, salt, &parameters, key.as_flattened_mut()).ok()?;
            }
            Self::Pbkdf2 { dklen: DERIVED_KEY_SIZE, c: round_count @ 1..=MAX_KDF_COST, ref prf, ref salt }
                if prf == "hmac-sha256" =>
            {
                pbkdf2::pbkdf2_hmac::<Sha256>(&password, salt, round_count, key.as_flattened_mut());
            }
            _ => return None,
        }
        Some(key)
    }
}

impl Cipher {
    /// Encrypts or decrypts `input`.
    fn apply_keystream(&self, [key, _]: DerivedKey, input: &[u8]) -> Vec<u8> {
        let (Self::Aes128Ctr { iv }, mut output) = (self, input.to_vec());
        ctr::Ctr128BE::<aes::Aes128>::new(&key.into(), iv.into()).apply_keystream(&mut output);
        output
    }
}

fn compute_checksum([_, key]: DerivedKey, ciphertext: &[u8]) -> Vec<u8> {
    Sha256::new().chain_update(key).chain_update(ciphertext).finalize().to_vec()
}

impl Keystore {
    pub(crate) fn encrypt_key(key: &SecretKey, passphrase: &str) -> Self {
        let salt = rand::random::<[u8; 32]>().into();
        let kdf = Kdf::Scrypt { dklen: DERIVED_KEY_SIZE, n: SCRYPT_N, r: 8, p: 1, salt };
        Self::encrypt_with_functions(key, passphrase, kdf, Cipher::Aes128Ctr { iv: rand::random() })
    }

    fn encrypt_with_functions(key: &SecretKey, passphrase: &str, kdf: Kdf, cipher: Cipher) -> Self {
        let derived_key = kdf.derive_key(passphrase).expect("the parameters are valid");
        let ciphertext = cipher.apply_keystream(derived_key, &key.to_secret());
        let crypto = Crypto {
            kdf: Module { function: kdf, message: Vec::new() },
            checksum: Module { function: Checksum::Sha256 {}, message: compute_checksum(derived_key, &ciphertext) },
            cipher: Module { function: cipher, message: ciphertext },
        };
        Self {
            crypto,
            kind: Some(key.get_kind()).filter(|kind| *kind != KeyKind::Vote),
            pubkey: key.encode_public_key(),
            path: String::new(),
            uuid: uuid::Builder::from_random_bytes(rand::random()).into_uuid().to_string(),
            version: KEYSTORE_VERSION,
        }
    }

    /// Returns `None` if `passphrase` is wrong.
    pub(crate) fn decrypt_key(&self, passphrase: &str) -> Result<Option<SecretKey>, KeyFileCause> {
        let Crypto { kdf, checksum, cipher } = &self.crypto;
        let derived_key = (self.version == KEYSTORE_VERSION).then(|| kdf.function.derive_key(passphrase));
        let derived_key = derived_key.flatten().ok_or(KeyFileCause::UnsupportedKeystore)?;
        if compute_checksum(derived_key, &cipher.message) != checksum.message {
            return Ok(None);
        }
        let secret = cipher.function.apply_keystream(derived_key, &cipher.message);
        let secret = secret.try_into().map_err(|_| KeyFileCause::Malformed)?;
        let key = SecretKey::from_secret(self.kind.unwrap_or(KeyKind::Vote), secret)?;
        // The checksum does not cover the IV, so a corrupt one yields another key.
        if key.encode_public_key() == self.pubkey { Ok(Some(key)) } else { Err(KeyFileCause::Malformed) }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    const PASSPHRASE: &str = "𝔱𝔢𝔰𝔱𝔭𝔞𝔰𝔰𝔴𝔬𝔯𝔡🔑";
    const SALT: &str = "d4e56740f876aef8c010b86a40d5f56745a118d0906a34e69aec8c0db1cb8fa3";

    /// Returns the two test vectors of EIP-2335, without their labels.
    fn build_published_vectors() -> [Value; 2] {
        let scrypt = (
            "scrypt",
            json!({ "dklen": 32, "n": 262144, "p": 1, "r": 8, "salt": SALT }),
            "d2217fe5f3e9a1e34581ef8a78f7c9928e436d36dacc5e846690a5581e8ea484",
            "06ae90d55fe0a6e9c5c3bc5b170827b2e5cce3929ed3f116c2811e6366dfe20f",
        );
        let pbkdf2 = (
            "pbkdf2",
            json!({ "dklen": 32, "c": 262144, "prf": "hmac-sha256", "salt": SALT }),
            "8a9f5d9912ed7e75ea794bc5a89bca5f193721d30868ade6f73043c6ea6febf1",
            "cee03fde2af33149775b7223e7845e4fb2c8ae1792e5f99fe9ecf474cc8c16ad",
        );
        [scrypt, pbkdf2].map(|(function, parameters, checksum, ciphertext)| {
            let cipher_parameters = json!({ "iv": "264daa3f303d7259501c93d997d84fe6" });
            json!({
                "crypto": {
                    "kdf": { "function": function, "params": parameters, "message": "" },
                    "checksum": { "function": "sha256", "params": {}, "message": checksum },
                    "cipher": { "function": "aes-128-ctr", "params": cipher_parameters, "message": ciphertext },
                },
                "pubkey": "9612d7a727c9d0a22e185a1c768478dfe919cada9266988cb32359c11f2b7b27f4ae4040902382ae2910c15e2b420d07",
                "description": "",
                "path": "",
                "uuid": "",
                "version": 4,
            })
        })
    }

    #[test]
    fn published_vectors_decrypt_and_are_reproduced() {
        for vector in build_published_vectors() {
            let keystore = Keystore::deserialize(&vector).unwrap();
            let key = keystore.decrypt_key(&format!("\u{7f}{PASSPHRASE}\u{85}\n")).unwrap().unwrap();
            assert_eq!(
                hex::encode(key.to_secret()),
                "000000000019d6689c085ae165831e934ff763ae46a2a6c172b3f1b60a8ce26f"
            );
            let Crypto { kdf, cipher, .. } = keystore.crypto;
            let actual = json!(Keystore::encrypt_with_functions(&key, PASSPHRASE, kdf.function, cipher.function));
            assert_eq!(
                (&actual["crypto"], &actual["pubkey"], actual.get("kind")),
                (&vector["crypto"], &vector["pubkey"], None)
            );
        }
    }

    #[test]
    fn damaged_or_costly_keystore_yields_no_key() {
        let decrypt_edited = |pointer, value| {
            let [mut vector, _] = build_published_vectors();
            *vector.pointer_mut(pointer).unwrap() = value;
            Keystore::deserialize(vector).unwrap().decrypt_key(PASSPHRASE)
        };
        assert!(matches!(decrypt_edited("/crypto/cipher/message", json!("00".repeat(32))), Ok(None)));
        assert!(matches!(
            decrypt_edited("/crypto/cipher/params/iv", json!("01".repeat(16))),
            Err(KeyFileCause::Malformed)
        ));
        for (pointer, value) in [("/crypto/kdf/params/n", 1 << 30), ("/crypto/kdf/params/r", 0), ("/version", 5)] {
            assert!(
                matches!(decrypt_edited(pointer, json!(value)), Err(KeyFileCause::UnsupportedKeystore)),
                "{pointer}"
            );
        }
    }
}
