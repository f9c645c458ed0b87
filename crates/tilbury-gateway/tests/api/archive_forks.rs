//! An archive into which a gateway of another fork has uploaded.

use std::sync::atomic::Ordering;

use tilbury_gateway::ChainNode;

use crate::archive::{
    assert_first_receipt_is_served, configure_directory, fetch_first_stored_height, list_objects, wait_for_objects,
    wait_for_pruning,
};
use crate::scripted_chain::{ScriptedChain, create_directory};

#[tokio::test]
async fn segment_of_another_fork_permits_no_pruning_until_it_is_replaced() {
    for is_read_only in [false, true] {
        let directory = create_directory();
        let mut fork = ScriptedChain::start_with(configure_directory(&directory, false));
        fork.produce_blocks(64, 2).await;
        wait_for_objects(directory.path(), "/catalog/", 2).await;
        fork.stop_gateway().await;
        let foreign_objects = list_objects(directory.path(), "/0000/");

        let mut chain = ScriptedChain::start_with(configure_directory(&directory, is_read_only));
        chain.produce_blocks(128, 1).await;
        if !is_read_only {
            wait_for_objects(directory.path(), "/catalog/", 4).await;
        }
        chain.produce_blocks(32, 0).await;
        assert_eq!(fetch_first_stored_height(&chain).await, 1);
        assert_first_receipt_is_served(&chain).await;
        if !is_read_only {
            assert_eq!(chain.node.get_stores().first_unarchived_height.load(Ordering::Relaxed), 1);
            // An uploader writes a segment again as soon as its marker is gone.
            let (markers, others): (Vec<_>, Vec<_>) =
                foreign_objects.into_iter().partition(|path| path.extension().is_some_and(|it| it == "complete"));
            others.into_iter().chain(markers).for_each(|path| std::fs::remove_file(path).unwrap());
            wait_for_pruning(&mut chain, 128).await;
            assert_first_receipt_is_served(&chain).await;
        }
    }
}
