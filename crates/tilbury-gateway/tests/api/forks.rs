//! A gateway that starts with the receipts of another node, or of another side of a fork.

use tilbury_api::{ErrorCode, LookupRequest, Status, paths};
use tilbury_gateway::{Gateway, GatewayError};
use tilbury_types::{Height, encode};

use crate::scripted_chain::{ScriptedChain, TIMEOUT, send_request};

/// Returns a chain of `block_count` blocks, of which the second has `payment_count` payments.
async fn start_side(payment_count: usize, block_count: u64) -> ScriptedChain {
    let mut chain = ScriptedChain::start();
    for height in 1..=block_count {
        chain.produce_blocks(1, if height == 2 { payment_count } else { 0 }).await;
    }
    chain
}

/// Stops the gateway of `target`, and gives it the receipt files of `source`. Those of a running one are as after a crash.
async fn copy_receipts(source: &ScriptedChain, target: &mut ScriptedChain) {
    target.stop_gateway().await;
    let [source, target] = [source, target].map(|chain| chain.directory.path().join("receipts"));
    std::fs::remove_dir_all(&target).unwrap();
    std::fs::create_dir(&target).unwrap();
    for entry in std::fs::read_dir(source).unwrap().map(Result::unwrap).filter(|it| it.path().is_file()) {
        std::fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}

/// Looks up the payment of `source` at the gateway of `chain`.
async fn look_up_payment(chain: &ScriptedChain, source: &ScriptedChain) -> Result<Vec<u8>, ErrorCode> {
    let request = LookupRequest { from_height: Height(0), ids: vec![source.finalizations[1].0[0].receipts[0].id] };
    send_request(chain.build_binary_post(paths::TRANSACTION_LOOKUP, encode(&request))).await.map_err(|it| it.code)
}

async fn assert_fork_is_refused(chain: &ScriptedChain, case: &str) {
    let mut gateway = Gateway::open(chain.config.clone(), chain.genesis.clone(), chain.directory.path()).unwrap();
    let result = gateway.serve(chain.node.clone());
    assert!(matches!(result, Err(GatewayError::ForkedReceipts(..))), "{case}: {result:?}");
    gateway.shut_down().await.unwrap();
}

#[tokio::test]
async fn gateway_refuses_the_receipts_of_another_fork() {
    // After block 64, only a recorded block ID distinguishes the two sides.
    for (block_count, ending) in [(3, "crash"), (3, "shutdown"), (3, "earlier release"), (66, "crash")] {
        let (mut chain, mut fork) = (start_side(0, block_count).await, start_side(1, block_count).await);
        if ending == "shutdown" {
            fork.stop_gateway().await;
        }
        copy_receipts(&fork, &mut chain).await;
        if ending == "earlier release" {
            std::fs::remove_file(chain.directory.path().join("receipts/block-hashes")).unwrap();
        }
        assert_fork_is_refused(&chain, &format!("{block_count}, {ending}")).await;
    }
}

#[tokio::test]
async fn receipts_above_the_nodes_height_are_served_only_after_its_headers_confirm_them() {
    let mut source = start_side(1, 4).await;
    let expected = look_up_payment(&source, &source).await.unwrap();
    source.stop_gateway().await;
    for is_same_side in [true, false] {
        let mut chain = start_side(is_same_side.into(), 2).await;
        copy_receipts(&source, &mut chain).await;
        chain.start_gateway();
        chain.produce_blocks(1, 0).await;
        // A restart must not take the repeated block as a confirmation.
        chain.restart_gateway().await;
        chain.repeat_finalizations().await;
        assert_eq!(look_up_payment(&chain, &source).await, Err(ErrorCode::NotCaughtUp));
        assert!(!chain.get_json::<Status>(paths::STATUS).await.is_caught_up);
        chain.produce_blocks(1, 0).await;
        if is_same_side {
            assert_eq!(look_up_payment(&chain, &source).await.unwrap(), expected);
        } else {
            assert_eq!(look_up_payment(&chain, &source).await, Err(ErrorCode::Internal));
            let failure = tokio::time::timeout(TIMEOUT, chain.gateway.as_mut().unwrap().wait_for_failure()).await;
            assert!(matches!(failure, Ok(GatewayError::ForkedReceipts(_, Height(4)))), "{failure:?}");
        }
    }
}

#[tokio::test]
async fn receipt_below_a_snapshot_is_not_reported_as_final_without_a_header() {
    let (mut chain, fork, joining) = (start_side(0, 4).await, start_side(1, 3).await, ScriptedChain::start());
    copy_receipts(&fork, &mut chain).await;
    chain.node = joining.node.clone();
    chain.start_gateway();
    for _ in 0..2 {
        chain.produce_blocks(1, 0).await;
        assert_eq!(look_up_payment(&chain, &fork).await, Err(ErrorCode::NotCaughtUp));
        chain.restart_gateway().await;
    }
}

#[tokio::test]
async fn imported_receipts_of_another_fork_are_refused_without_executed_ones() {
    let (mut chain, mut fork) = (start_side(0, 3).await, start_side(1, 3).await);
    fork.stop_gateway().await;
    copy_receipts(&fork, &mut chain).await;
    let get_path = |name| chain.directory.path().join("receipts").join(name);
    std::fs::create_dir(get_path("000000000001.imported")).unwrap();
    std::fs::rename(get_path("000000000000.log"), get_path("000000000001.imported/000000000000.log")).unwrap();
    assert_fork_is_refused(&chain, "imported").await;
    std::fs::remove_file(get_path("block-hashes")).unwrap();
    assert_fork_is_refused(&chain, "imported by an earlier release").await;
}

#[tokio::test]
async fn equal_executed_blocks_do_not_confirm_imports_of_an_earlier_release() {
    let (mut chain, mut fork) = (start_side(0, 4).await, start_side(1, 3).await);
    chain.stop_gateway().await;
    fork.stop_gateway().await;
    let [directory, fork_directory] = [&chain, &fork].map(|it| it.directory.path().join("receipts"));
    let (import_directory, log_name) = (directory.join("000000000001.imported"), "000000000000.log");
    std::fs::create_dir(&import_directory).unwrap();
    std::fs::copy(fork_directory.join(log_name), import_directory.join(log_name)).unwrap();
    std::fs::remove_file(directory.join("block-hashes")).unwrap();
    assert_fork_is_refused(&chain, "below executed blocks").await;
}
