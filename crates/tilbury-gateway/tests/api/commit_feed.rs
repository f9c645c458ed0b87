//! The headers that a server announces to clients of other servers.

use tilbury_api::{CommitFeedMessage, Status, paths};
use tilbury_types::decode;

use crate::scripted_chain::ScriptedChain;
use crate::subscriber::{open_socket, receive_bytes};

#[tokio::test]
async fn feed_starts_with_recent_blocks_and_announces_a_block_before_it_is_finalized() {
    let mut chain = super::expose_chain(ScriptedChain::start());
    chain.produce_blocks(6, 1).await;
    let finalized_height = chain.get_json::<Status>(paths::STATUS).await.finalized_height.0;
    let mut socket = open_socket(&chain, paths::COMMIT_FEED).await.unwrap();
    let mut receive_header = async || loop {
        if let CommitFeedMessage::Committed(header) = decode(&receive_bytes(&mut socket).await).unwrap() {
            return header;
        }
    };
    let mut parent = receive_header().await;
    assert_eq!(parent.height.0, finalized_height - 3);
    chain.execute_block(&[]).await;
    chain.commit_head().await;
    while parent.height.0 <= finalized_height {
        let header = receive_header().await;
        assert_eq!(header.parent_hash, parent.compute_id().hash);
        parent = header;
    }
    let status = chain.get_json::<Status>(paths::STATUS).await;
    assert_eq!((status.finalized_height.0, status.subscriber_count), (finalized_height, 0));
}
