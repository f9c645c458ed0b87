//! Encodings, hashes, signatures and Merkle proofs of the Tilbury protocol.
//!
//! Every type has one canonical Borsh encoding. Enum variants are kind tags: append new variants and never reorder
//! them. `docs/specification/protocol.md` specifies the bytes.

#![no_std]
#![forbid(unsafe_code)]

extern crate alloc;

#[macro_use]
mod newtypes;

mod address;
mod authorization;
mod batch;
mod batch_entry;
mod block;
pub mod bls;
mod component;
mod compound;
mod ed25519;
mod encoding;
mod finalized_tip;
pub mod fixtures;
mod genesis;
mod governance;
mod hash;
mod hash_many;
mod heartbeat;
mod hold;
mod hold_notice;
mod holding_record;
mod idempotency_key;
mod json_integer;
mod lag_rule;
mod lane_assignment;
mod leg;
mod limited_key;
mod limits;
pub mod merkle;
mod multiproof;
pub mod mutation;
mod operation;
mod parameters;
mod parsed_transaction;
mod proof;
mod protocol_rules;
mod receipt;
mod settings;
mod staking_action;
pub mod state;
mod statement;
mod transaction;
mod transaction_error;
mod transaction_id;
mod transfer;
mod units;
mod validator_set;

pub use address::*;
pub use authorization::*;
pub use batch::*;
pub use batch_entry::{BatchEntry, PlainTransfer};
pub use block::*;
pub use bls::{BlsError, BlsPublicKey, BlsSecretKey, BlsSignature};
pub use component::*;
pub use compound::*;
pub use ed25519::*;
pub use encoding::*;
pub use finalized_tip::*;
pub use genesis::*;
pub use governance::*;
pub use hash::{ChainId, Domain, Hash, Hasher, hash_bytes, hash_value};
pub use hash_many::*;
pub use heartbeat::*;
pub use hold::*;
pub use hold_notice::*;
pub use holding_record::*;
pub use idempotency_key::*;
pub use lag_rule::*;
pub use lane_assignment::StoreId;
pub use leg::*;
pub use limited_key::*;
pub use limits::*;
pub use multiproof::*;
pub use operation::*;
pub use parameters::*;
pub use parsed_transaction::ParsedTransaction;
pub use proof::*;
pub use protocol_rules::*;
pub use receipt::*;
pub use settings::*;
pub use staking_action::*;
pub use state::{AccountRecord, AssetRecord};
pub use statement::*;
pub use transaction::*;
pub use transaction_error::*;
pub use transaction_id::*;
pub use transfer::*;
pub use units::*;
pub use validator_set::*;
