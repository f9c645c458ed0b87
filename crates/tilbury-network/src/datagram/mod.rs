//! Messages as unordered UDP datagrams, with redundancy instead of retransmission.
//!
//! A message is split into [`shards`], which a [`path::Path`] packs into packets under a [`cipher`] that the session's
//! TLS handshake has keyed. Each packet reports what its sender has received, from which the peer's [`monitor`] decides
//! between datagrams and TCP. `journal/datagrams.md` explains why this is not QUIC.
//!
//! Bulk messages of more than one shard travel as [`segments`] instead, under the same keys.

pub(crate) mod cipher;
pub(crate) mod monitor;
pub(crate) mod path;
pub(crate) mod segments;
pub(crate) mod shards;
mod size_probe;
