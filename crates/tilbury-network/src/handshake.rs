//! The messages that join TLS connections into a session: a `u16` size, then a Borsh value.
//!
//! The dialer sends an [`Offer`] on each connection. Once the listener has all of them, it sends a [`Reply`] on the
//! consensus connection.

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{ChainId, Domain, Ed25519SecretKey, Ed25519Signature, NetworkKey, decode, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::datagram::cipher::Secret;
use crate::datagram::path::Path;
use crate::error::{ConnectionError, Refusal};
use crate::frame::Route;
use crate::tls::{Stream, export_secret};

const BINDING_LABEL: &[u8] = b"EXPERIMENTAL tilbury process key";
const SEGMENT_LABEL: &[u8] = b"EXPERIMENTAL tilbury segments";
const DATAGRAM_LABEL: &[u8] = b"EXPERIMENTAL tilbury datagrams";

/// What a node tells each peer about itself.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Introduction {
    /// A key that the process generated at its start. It distinguishes processes with one network key.
    pub(crate) process_key: NetworkKey,
    pub(crate) advertised_address: Option<String>,
    pub(crate) version: String,
    pub(crate) hello: Vec<u8>,
}

/// An introduction whose process key has signed the connection that carries it, so that nobody can replay it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct BoundIntroduction {
    introduction: Introduction,
    signature: Ed25519Signature,
}

fn build_binding_message(stream: &Stream, sender: &NetworkKey) -> Result<Vec<u8>, ConnectionError> {
    Ok(encode(&(Domain::ConnectionBinding as u8, export_secret::<32>(stream, BINDING_LABEL, sender)?)))
}

impl BoundIntroduction {
    /// Binds the `introduction` of the node with the network key `sender` to `stream`.
    pub(crate) fn sign(
        introduction: Introduction,
        process_key: &Ed25519SecretKey,
        sender: &NetworkKey,
        stream: &Stream,
    ) -> Result<Self, ConnectionError> {
        Ok(Self { introduction, signature: process_key.sign(&build_binding_message(stream, sender)?) })
    }

    /// Returns the introduction if its process key has bound it to `stream`, whose other end is `sender`.
    pub(crate) fn verify(self, sender: &NetworkKey, stream: &Stream) -> Result<Introduction, ConnectionError> {
        let message = build_binding_message(stream, sender)?;
        match self.signature.is_valid(&self.introduction.process_key.0, &message) {
            true => Ok(self.introduction),
            false => Err(ConnectionError::UnboundIntroduction),
        }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Offer {
    pub(crate) chain_id: ChainId,
    /// A random number that the connections of one dial share.
    pub(crate) session_id: u64,
    /// The dialer's unresponsive session with the listener, if it has one.
    pub(crate) replaced_session_id: Option<u64>,
    pub(crate) route: Route,
    /// Present on the consensus connection.
    pub(crate) introduction: Option<BoundIntroduction>,
}

pub(crate) type Reply = Result<BoundIntroduction, Refusal>;

/// Returns the datagram path between `local_key` and `peer`, whose consensus connection is `stream`.
pub(crate) fn derive_path(stream: &Stream, local_key: &NetworkKey, peer: &NetworkKey) -> Result<Path, ConnectionError> {
    let export_secrets = |sender| {
        let shards = export_secret(stream, DATAGRAM_LABEL, sender)?;
        export_secret(stream, SEGMENT_LABEL, sender).map(|segments| Secret { shards, segments })
    };
    let [send_secret, receive_secret] = [local_key, peer].map(export_secrets);
    let (peer_address, is_dialer) = (stream.get_ref().0.get_ref().peer_addr()?, matches!(stream, Stream::Client(_)));
    Ok(Path::new(peer_address, is_dialer, &send_secret?, &receive_secret?))
}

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

#[cfg(test)]
mod tests {
    use tilbury_types::fixtures::derive_network_key;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::tls::Tls;

    async fn connect_streams() -> (Stream, Stream) {
        let tls = Tls::new(&derive_network_key(0)).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (accepted_socket, _) = listener.accept().await.unwrap();
        let (client, server) = tokio::try_join!(tls.connect(socket), tls.accept(accepted_socket)).unwrap();
        (client.0, server.0)
    }

    #[tokio::test]
    async fn introduction_is_valid_only_on_its_own_connection_and_from_its_own_sender() {
        let (process_key, sender) = (derive_network_key(1), NetworkKey([1; 32]));
        let introduction = Introduction {
            process_key: process_key.get_network_key(),
            advertised_address: None,
            version: String::new(),
            hello: vec![7],
        };
        let ((client, server), (_, other_server)) = (connect_streams().await, connect_streams().await);
        let bound = BoundIntroduction::sign(introduction, &process_key, &sender, &client).unwrap();
        assert_eq!(bound.clone().verify(&sender, &server).unwrap().hello, [7]);
        for (sender, stream) in [(sender, &other_server), (NetworkKey([2; 32]), &client)] {
            assert!(matches!(bound.clone().verify(&sender, stream), Err(ConnectionError::UnboundIntroduction)));
        }
    }
}
