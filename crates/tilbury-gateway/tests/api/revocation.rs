//! Access ends with its revocation.

use std::time::{Duration, Instant};

use futures_util::StreamExt;
use tilbury_api::*;
use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key};
use tilbury_types::{Action, GovernanceAction, GovernanceRequest, SignerSet};
use tokio_tungstenite::tungstenite::Message;

use crate::access::*;
use crate::scripted_chain::{ScriptedChain, TIMEOUT, get_address, send_request};

/// Waits until the request for `path` with `token` has `expected_error`.
async fn wait_for_error(chain: &ScriptedChain, path: &str, token: &str, expected_error: Option<ErrorCode>) {
    let deadline = Instant::now() + TIMEOUT;
    while send_request(chain.build_get(path).bearer_auth(token)).await.err().map(|it| it.code) != expected_error {
        assert!(Instant::now() < deadline, "{path} does not have the error {expected_error:?}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

fn write_revocations(chain: &ScriptedChain, content: String) {
    let [temporary_path, path] = ["revoked.new", "revoked.txt"].map(|name| chain.directory.path().join(name));
    std::fs::write(&temporary_path, content).unwrap();
    std::fs::rename(temporary_path, path).unwrap();
}

#[tokio::test]
async fn invalid_line_disables_no_revocation_and_fails_the_health_check() {
    let chain = start_chain(false, async |_| {}).await;
    let [first_id, second_id] = [SENDER, THIRD_PARTY].map(|index| build_grant(&chain, index).compute_id().to_string());
    let [first_token, second_token] = [SENDER, THIRD_PARTY].map(|index| issue_token(&chain, index));
    write_revocations(&chain, first_id.clone());
    wait_for_error(&chain, paths::STATUS, &first_token, Some(ErrorCode::Unauthorized)).await;
    write_revocations(&chain, format!("{}\n{second_id}\n", &first_id[1..]));
    for token in [&second_token, &first_token] {
        wait_for_error(&chain, paths::STATUS, token, Some(ErrorCode::Unauthorized)).await;
    }
    wait_for_error(&chain, paths::READINESS, "", Some(ErrorCode::Internal)).await;
    write_revocations(&chain, second_id);
    wait_for_error(&chain, paths::READINESS, "", None).await;
    wait_for_error(&chain, paths::STATUS, &first_token, None).await;
}

#[tokio::test]
async fn revocation_closes_an_idle_submission_stream() {
    let chain = start_chain(false, async |_| {}).await;
    let mut socket = open_socket(&chain, paths::SUBMISSION_STREAM, &issue_token(&chain, SENDER)).await;
    write_revocations(&chain, build_grant(&chain, SENDER).compute_id().to_string());
    let message = tokio::time::timeout(TIMEOUT, socket.next()).await.unwrap();
    assert!(matches!(message, Some(Ok(Message::Close(_)))), "{message:?}");
}

#[tokio::test]
async fn replaced_signer_loses_its_account_and_no_other() {
    for has_edge in [false, true] {
        let mut chain = start_chain(has_edge, async |_| {}).await;
        let addresses = [THIRD_PARTY, SENDER].map(get_address);
        let token = issue_bound_token(&chain, SENDER, &[THIRD_PARTY, SENDER]);
        let [replaced_path, other_path] = addresses.map(|address| paths::fill_path(paths::ACCOUNT, address));
        let query = format!("address={}&lane=0&from_sequence=1&term=0&height=0&heartbeat_ms=100", addresses[0]);
        let mut socket = open_socket(&chain, &format!("{}?{query}", paths::SUBSCRIPTION), &token).await;

        let action = GovernanceAction::SetSigners(SignerSet::new(1, vec![get_address(7)]).unwrap());
        let request = GovernanceRequest { fee_asset: PAYMENT_ASSET, action };
        let transaction = chain.sign_action(derive_account_key(THIRD_PARTY), Action::Governance(request.into()));
        let earlier_payment = chain.sign_transfer(THIRD_PARTY, 9, 1, "");
        let ids = [&transaction, &earlier_payment].map(|it| chain.get_id(it));
        chain.execute_block(&[earlier_payment, transaction]).await;
        chain.finalize_blocks(1).await;
        assert_eq!(receive_error(&mut socket).await.code, ErrorCode::Forbidden);
        if !has_edge {
            // A new process reads the signers from the state.
            chain.restart_gateway().await;
            chain.produce_blocks(1, 0).await;
        }
        let error = send_request(chain.build_get(&replaced_path).bearer_auth(&token)).await.unwrap_err();
        assert!(error.code == ErrorCode::Forbidden && error.message.contains("signers have changed"), "{error}");
        send_request(chain.build_get(&other_path).bearer_auth(&token)).await.unwrap();
        // Only the receipt of the change itself stays readable.
        for (id, expected_code) in ids.into_iter().zip([None, Some(ErrorCode::Forbidden)]) {
            let request = chain.build_get(&paths::fill_path(paths::PAYMENT_PROOF, id)).bearer_auth(&token);
            assert_eq!(send_request(request).await.err().map(|error| error.code), expected_code);
        }
    }
}
