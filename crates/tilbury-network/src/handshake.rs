//! The messages that join TLS connections into a session: a `u16` size, then a Borsh value.
//!
//! The dialer sends an [`Offer`] on each connection. Once the listener has all of them, it sends a [`Reply`] on the
//! consensus connection.

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{ChainId, decode, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::error::{ConnectionError, Refusal};
use crate::frame::Route;
use crate::tls::Stream;

/// What a node tells each peer about itself.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Introduction {
    /// A random number that distinguishes processes with one network key.
    pub(crate) process_id: u64,
    pub(crate) advertised_address: Option<String>,
    pub(crate) hello: Vec<u8>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Offer {
    pub(crate) chain_id: ChainId,
    /// A random number that the connections of one dial share.
    pub(crate) session_id: u64,
    /// The dialer's unresponsive session with the listener, if it has one.
    pub(crate) replaced_session_id: Option<u64>,
    pub(crate) route: Route,
    pub(crate) introduction: Introduction,
}

pub(crate) type Reply = Result<Introduction, Refusal>;

pub(crate) async fn write_value(stream: &mut Stream, value: &impl BorshSerialize) -> Result<(), ConnectionError> {
    let bytes = encode(value);
    let size = u16::try_from(bytes.len()).expect("the sizes of the introduction's fields are checked at start");
    stream.write_all(&[&size.to_le_bytes()[..], &bytes].concat()).await?;
    Ok(stream.flush().await?)
}

pub(crate) async fn read_value<T: BorshDeserialize>(stream: &mut Stream) -> Result<T, ConnectionError> {
    let mut bytes = vec![0; stream.read_u16_le().await?.into()];
    stream.read_exact(&mut bytes).await?;
    Ok(decode(&bytes)?)
}
