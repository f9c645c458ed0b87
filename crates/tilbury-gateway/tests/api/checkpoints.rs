use tilbury_api::{ErrorCode, paths};
use tilbury_gateway::GatewayConfig;
use tilbury_ledger::fixture::{derive_account_key, derive_authority_key};
use tilbury_types::{GovernanceAction, PROTOCOL_VERSION_2, SignerSet};

use crate::scripted_chain::{NOW_MS, ScriptedChain, get_address, send_request};

/// Returns a checkpoint file of the finalized block, signed by account `signer_index`.
pub(crate) fn sign_checkpoint(chain: &ScriptedChain, signer_index: usize) -> Vec<u8> {
    let mut light_client = chain.create_light_client();
    light_client.verify_finality(&chain.finalizations.last().unwrap().1, NOW_MS).unwrap();
    light_client.export_checkpoint(&derive_account_key(signer_index), NOW_MS).unwrap().to_bytes()
}

pub(crate) async fn publish_checkpoint(
    chain: &ScriptedChain,
    operator_index: usize,
    file: &[u8],
) -> Result<(), ErrorCode> {
    let request =
        chain.build_binary_post(&paths::fill_path(paths::CHECKPOINT, get_address(operator_index)), file.into());
    send_request(request).await.map(drop).map_err(|error| error.code)
}

#[tokio::test]
async fn gateway_serves_the_newest_checkpoint_that_the_operator_signed() {
    let config = GatewayConfig { checkpoint_operators: vec![get_address(2)], ..GatewayConfig::default() };
    let (mut chain, path) = (ScriptedChain::start_with(config), paths::fill_path(paths::CHECKPOINT, get_address(2)));
    assert_eq!(chain.get_error_code(&path).await, ErrorCode::NotFound);
    chain.produce_blocks(1, 0).await;
    let older_file = sign_checkpoint(&chain, 2);
    chain.produce_blocks(1, 0).await;
    let newer_file = sign_checkpoint(&chain, 2);
    for file in [&older_file, &newer_file, &older_file] {
        assert_eq!(publish_checkpoint(&chain, 2, file).await, Ok(()));
    }
    chain.produce_blocks(1, 0).await;
    let foreign_file = sign_checkpoint(&chain, 3);
    assert_eq!(publish_checkpoint(&chain, 2, &foreign_file).await, Err(ErrorCode::InvalidSignature));
    assert_eq!(publish_checkpoint(&chain, 3, &foreign_file).await, Err(ErrorCode::NotFound));
    assert_eq!(publish_checkpoint(&chain, 2, b"text").await, Err(ErrorCode::MalformedRequest));
    chain.restart_gateway().await;
    assert_eq!(send_request(chain.build_get(&path)).await.unwrap(), newer_file);

    std::fs::write(chain.directory.path().join(format!("checkpoints/{}", get_address(2))), b"damaged").unwrap();
    chain.restart_gateway().await;
    assert_eq!(chain.get_error_code(&path).await, ErrorCode::NotFound);
}

#[tokio::test]
async fn hand_over_of_the_authority_passes_the_right_to_publish() {
    let mut chain = ScriptedChain::start();
    chain.protocol_version = PROTOCOL_VERSION_2;
    let hand_over = chain.sign_as_authority(GovernanceAction::SetAuthority(get_address(2)));
    let old_file = chain.create_light_client().export_checkpoint(&derive_authority_key(), NOW_MS).unwrap().to_bytes();
    let old_path = paths::fill_path(paths::CHECKPOINT, chain.genesis.authority);
    send_request(chain.build_binary_post(&old_path, old_file.clone())).await.unwrap();
    chain.execute_block(&[hand_over]).await;
    chain.finalize_blocks(1).await;
    assert_eq!(publish_checkpoint(&chain, 2, &sign_checkpoint(&chain, 2)).await, Ok(()));
    assert_eq!(send_request(chain.build_binary_post(&old_path, old_file)).await.unwrap_err().code, ErrorCode::NotFound);
    assert_eq!(chain.get_error_code(&old_path).await, ErrorCode::NotFound);
}

#[tokio::test]
async fn checkpoint_of_another_fork_is_refused_and_a_stored_one_is_replaced_by_a_lower_one() {
    let config = GatewayConfig { checkpoint_operators: vec![get_address(2)], ..GatewayConfig::default() };
    let (mut chain, mut fork) = (ScriptedChain::start_with(config.clone()), ScriptedChain::start_with(config));
    fork.produce_blocks(2, 1).await;
    chain.produce_blocks(1, 0).await;
    let files = [&fork, &chain].map(|chain| sign_checkpoint(chain, 2));
    assert_eq!(publish_checkpoint(&chain, 2, &files[0]).await, Err(ErrorCode::NotCaughtUp));
    chain.produce_blocks(1, 0).await;
    assert_eq!(publish_checkpoint(&chain, 2, &files[0]).await, Err(ErrorCode::ForeignChain));

    // The gateway has stored the file while it followed the fork.
    assert_eq!(publish_checkpoint(&fork, 2, &files[0]).await, Ok(()));
    let name = format!("checkpoints/{}", get_address(2));
    std::fs::copy(fork.directory.path().join(&name), chain.directory.path().join(&name)).unwrap();
    chain.restart_gateway().await;
    let path = paths::fill_path(paths::CHECKPOINT, get_address(2));
    assert_eq!(chain.get_error_code(&path).await, ErrorCode::NotFound);
    assert_eq!(publish_checkpoint(&chain, 2, &files[1]).await, Ok(()));
    assert_eq!(send_request(chain.build_get(&path)).await.unwrap(), files[1]);
}

#[tokio::test]
async fn signers_of_the_authority_publish_in_place_of_its_replaced_key() {
    let mut chain = ScriptedChain::start();
    chain.protocol_version = PROTOCOL_VERSION_2;
    let file = chain.create_light_client().export_checkpoint(&derive_authority_key(), NOW_MS).unwrap().to_bytes();
    let path = paths::fill_path(paths::CHECKPOINT, chain.genesis.authority);
    send_request(chain.build_binary_post(&path, file.clone())).await.unwrap();
    let signers = SignerSet::new(1, vec![get_address(2)]).unwrap();
    let replacement = chain.sign_as_authority(GovernanceAction::SetSigners(signers));
    chain.execute_block(&[replacement]).await;
    chain.finalize_blocks(1).await;
    assert_eq!(send_request(chain.build_binary_post(&path, file.clone())).await.unwrap_err().code, ErrorCode::NotFound);
    assert_eq!(chain.get_error_code(&path).await, ErrorCode::NotFound);
    assert_eq!(publish_checkpoint(&chain, 2, &sign_checkpoint(&chain, 2)).await, Ok(()));

    chain.config.checkpoint_operators = vec![chain.genesis.authority];
    chain.restart_gateway().await;
    assert_eq!(send_request(chain.build_get(&path)).await.unwrap(), file);
}
