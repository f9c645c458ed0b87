//! The list of participants, which the authority signs.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tilbury_types::{Address, ChainId, Ed25519Signature, is_small_order_key};
use utoipa::ToSchema;

use crate::identifiers::{Bic, Text140};
use crate::signed::{Signable, Signed};
use crate::url::parse_confidential_url;

/// Maximum number of a directory's participants.
const MAX_PARTICIPANT_COUNT: usize = 20_000;
/// Maximum number of a participant's keys. It needs a second one while it replaces the first.
const MAX_KEY_COUNT: usize = 4;

/// A directory cannot be signed or used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DirectoryError {
    /// The file is no signed directory, for this reason.
    #[error("it is not a file of `tilbury directory sign`: {0}")]
    Malformed(String),
    /// The expected key has not signed it.
    #[error("it lacks a valid signature of the directory key {0}")]
    InvalidSignature(Address),
    /// It is for the first chain, not the second.
    #[error("it is for chain {0}, expected {1}")]
    OtherChain(ChainId, ChainId),
    /// A field has an invalid value, as this message describes.
    #[error("{0}")]
    InvalidField(String),
}

/// What a participant does. A dealer's account receives the prices of exchanges, which belong to no customer, so it is no bank's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It sends and receives the payments of customers.
    #[default]
    Bank,
    /// It quotes exchanges to banks.
    Dealer,
}

/// One institution.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Participant {
    /// Its identifier.
    pub bic: Bic,
    /// Its legal name.
    pub name: Text140,
    /// What it does.
    #[serde(default)]
    pub role: Role,
    /// Its account on the chain.
    #[schema(value_type = String)]
    pub account: Address,
    /// The keys that sign its messages.
    #[schema(value_type = Vec<String>)]
    pub message_keys: Vec<Address>,
    /// The URL to which messages for it are posted.
    pub url: String,
}

impl Participant {
    fn find_problem(&self) -> Option<&'static str> {
        if !(1..=MAX_KEY_COUNT).contains(&self.message_keys.len()) {
            Some("message_keys must have 1 to 4 keys")
        } else if self.message_keys.iter().chain([&self.account]).any(|key| is_small_order_key(&key.0)) {
            Some("it has a small-order key, for which anyone can sign")
        } else if parse_confidential_url(&self.url).is_none() {
            Some("url must start with https://, or with http:// and a loopback address")
        } else {
            None
        }
    }
}

/// The participants of a chain, during a limited time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Directory {
    /// The chain.
    #[schema(value_type = String)]
    pub chain_id: ChainId,
    /// Its version. A service that has seen one serial number never uses a lower one.
    pub serial: u32,
    /// The Unix time from which no new payment uses it. That bounds the time for which a withheld successor goes unnoticed.
    pub expiry_ms: u64,
    /// The institutions.
    pub participants: Vec<Participant>,
}

impl Signable for Directory {
    const DOMAIN: &'static str = "tilbury directory 1\n";
}

impl Directory {
    fn check_participants(&self) -> Result<(), DirectoryError> {
        if self.participants.len() > MAX_PARTICIPANT_COUNT {
            let message = format!("it has more than {MAX_PARTICIPANT_COUNT} participants");
            return Err(DirectoryError::InvalidField(message));
        }
        let mut bics = BTreeSet::new();
        let mut accounts = BTreeSet::new();
        for participant in &self.participants {
            let problem = if !bics.insert(&participant.bic) {
                Some("its bic is listed twice")
            } else if !accounts.insert(participant.account) {
                // Each of the two would take the other's payments for unmatched ones.
                Some("another participant has its account")
            } else {
                participant.find_problem()
            };
            if let Some(problem) = problem {
                return Err(DirectoryError::InvalidField(format!("participant {}: {problem}", participant.bic)));
            }
        }
        Ok(())
    }

    /// Returns the content of the directory's file. `sign_message` returns the signature of its argument by `key`.
    ///
    /// # Errors
    /// Returns [`DirectoryError::InvalidField`], or the error of `sign_message`.
    pub fn sign_file<E: From<DirectoryError>>(
        &self,
        key: Address,
        sign_message: impl FnOnce(&[u8]) -> Result<Ed25519Signature, E>,
    ) -> Result<String, E> {
        self.check_participants()?;
        let content = self.to_json();
        let signature = sign_message(&Self::to_message(&content))?;
        Ok(serde_json::to_string(&Signed { content, key, signature }).expect("every key is a string") + "\n")
    }

    /// Returns the directory in the file `text`, if `key` has signed it for `chain_id`. It can have expired.
    ///
    /// # Errors
    /// Returns [`DirectoryError`].
    pub fn verify_file(text: &str, key: Address, chain_id: ChainId) -> Result<Self, DirectoryError> {
        let convert_error = |error: serde_json::Error| DirectoryError::Malformed(error.to_string());
        let signed: Signed = serde_json::from_str(text).map_err(convert_error)?;
        if !signed.is_signed_by::<Self>(&[key]) {
            return Err(DirectoryError::InvalidSignature(key));
        }
        let directory: Self = signed.parse_content().map_err(convert_error)?;
        if directory.chain_id != chain_id {
            return Err(DirectoryError::OtherChain(directory.chain_id, chain_id));
        }
        directory.check_participants().map(|()| directory)
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::Ed25519SecretKey;

    use super::*;

    const CHAIN_ID: ChainId = ChainId([7; 32]);

    fn create_key(seed: u8) -> Ed25519SecretKey {
        Ed25519SecretKey::from_seed([seed; 32])
    }

    fn create_directory() -> Directory {
        let create_participant = |bic: &str, seed| Participant {
            bic: bic.parse().unwrap(),
            name: "A bank".parse().unwrap(),
            role: Role::Bank,
            account: create_key(seed).get_address(),
            message_keys: vec![create_key(seed + 1).get_address()],
            url: "https://bank.example.com".into(),
        };
        let participants = vec![create_participant("ALPHUS33", 10), create_participant("BETADEFF", 20)];
        Directory { chain_id: CHAIN_ID, serial: 7, expiry_ms: 1, participants }
    }

    fn sign_directory(directory: &Directory) -> Result<String, DirectoryError> {
        directory.sign_file(create_key(1).get_address(), |message| Ok(create_key(1).sign(message)))
    }

    #[test]
    fn file_verifies_only_unaltered_with_its_key_and_chain() {
        let text = sign_directory(&create_directory()).unwrap();
        let [key, other_key] = [1, 2].map(|seed| create_key(seed).get_address());
        let other_chain_id = ChainId([8; 32]);
        assert_eq!(Directory::verify_file(&text, key, CHAIN_ID), Ok(create_directory()));
        assert_eq!(
            Directory::verify_file(&text.replace("\"serial\":7", "\"serial\":8"), key, CHAIN_ID),
            Err(DirectoryError::InvalidSignature(key))
        );
        assert_eq!(
            Directory::verify_file(&text, other_key, CHAIN_ID),
            Err(DirectoryError::InvalidSignature(other_key))
        );
        assert_eq!(
            Directory::verify_file(&text, key, other_chain_id),
            Err(DirectoryError::OtherChain(CHAIN_ID, other_chain_id))
        );
    }

    #[test]
    fn invalid_participant_is_not_signed() {
        type Edit = fn(&mut Participant);
        let cases: [(Edit, &str); 5] = [
            (|it| it.bic = "ALPHUS33XXX".parse().unwrap(), "listed twice"),
            (|it| it.account = create_key(10).get_address(), "has its account"),
            (|it| it.message_keys.clear(), "1 to 4 keys"),
            (|it| it.message_keys.push(Address([0; 32])), "small-order"),
            (|it| it.url = "http://bank.example.com".into(), "https://"),
        ];
        for (edit_participant, expected_text) in cases {
            let mut directory = create_directory();
            edit_participant(&mut directory.participants[1]);
            let message = sign_directory(&directory).unwrap_err().to_string();
            assert!(message.contains(expected_text), "{message}");
        }
    }
}
