use serde_json::{Value, json};
use tilbury_api::{BlockContents, BlockView, ErrorCode, Status, ValidatorsView, paths};
use tilbury_node::ChainEvent;
use tilbury_types::{Genesis, Height, SeatIndex, Term, TransactionId, encode};

use crate::scripted_chain::{EPOCH_LENGTH, ScriptedChain, get_address};

#[tokio::test]
async fn transaction_and_account_have_exact_decimal_amounts() {
    let mut chain = ScriptedChain::start();
    let transaction = chain.sign_transfer(0, 1, 125_075, "A-17");
    let path = paths::fill_path(paths::TRANSACTION, chain.get_id(&transaction));
    assert_eq!(chain.get_json::<Value>(&path).await, json!({ "state": "unknown" }));
    chain.execute_block(std::slice::from_ref(&transaction)).await;
    assert_eq!(chain.get_json::<Value>(&path).await, json!({ "state": "pending" }));
    chain.finalize_blocks(1).await;
    let transfer = json!({
        "recipient": get_address(1),
        "lane": 0,
        "amount": { "asset": "USD", "value": "1250.75" },
        "incoming_sequence": 1,
        "reference": { "kind": "invoice", "hex": "412d3137", "text": "A-17" },
    });
    let receipt = json!({
        "id": chain.get_id(&transaction),
        "sender": get_address(0),
        "outgoing_sequence": 1,
        "fee": { "asset": "USD", "value": "0.01" },
        "result": "success",
        "transfer": transfer,
    });
    let expected = json!({ "state": "final", "height": 1, "timestamp_ms": 750, "receipt": receipt });
    assert_eq!(chain.get_json::<Value>(&path).await, expected);

    chain.produce_blocks(1, 0).await;
    let expected = json!({
        "address": get_address(1),
        "height": 1,
        "balances": [{ "asset": "USD", "value": "1000001250.75" }],
        "outgoing_sequence": 0,
        "lanes": [{ "lane": 0, "incoming_sequence": 1 }],
    });
    assert_eq!(chain.get_json::<Value>(&paths::fill_path(paths::ACCOUNT, get_address(1))).await, expected);
}

#[tokio::test]
async fn status_and_blocks_follow_the_chain() {
    let mut chain = ScriptedChain::start();
    let transactions = chain.sign_payments(2);
    for transactions in [&transactions[..], &[], &[]] {
        chain.execute_block(transactions).await;
    }
    chain.finalize_blocks(1).await;
    let status: Status = chain.get_json(paths::STATUS).await;
    assert_eq!([status.head_height, status.justified_height, status.finalized_height], [3, 2, 1].map(Height));
    assert_eq!((status.head_timestamp_ms, status.finalized_timestamp_ms), (2250, 750));
    assert_eq!(chain.get_json::<Genesis>(paths::GENESIS).await.compute_chain_id(), status.chain_id);
    assert_eq!(chain.get_json::<BlockView>("/v1/blocks/1").await.hash, status.finalized_hash);
    let contents: BlockContents = chain.get_binary("/v1/blocks/1/contents").await;
    assert_eq!(
        (contents.block.header.compute_hash(), contents.batches),
        (status.finalized_hash, vec![encode(&transactions)])
    );
}

#[tokio::test]
async fn validators_show_the_elected_set_before_its_term() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(EPOCH_LENGTH, 0).await;
    let view: ValidatorsView = chain.get_json(paths::VALIDATORS).await;
    assert_eq!((view.term, view.elected_term), (Term(0), Term(1)));
    assert_eq!((view.next_rotation_height, view.next_election_height), (Height(11), Height(16)));
    let newcomers =
        view.candidates.iter().filter(|candidate| candidate.seat.is_none() && candidate.elected_seat.is_some());
    let [newcomer] = Vec::from_iter(newcomers)[..] else { panic!("expected one newcomer") };
    let SeatIndex(seat) = newcomer.elected_seat.unwrap();
    assert_eq!(view.elected_seats[usize::from(seat)].vote_key, newcomer.vote_key);
    assert_eq!(newcomer.bonded_stake, "1000001");
    let header = chain.finalizations.last().unwrap().1.header.clone();
    for (term, expected_hash) in [(0, header.validator_set_hash), (1, header.elected_set_hash)] {
        let set: tilbury_types::ValidatorSet = chain.get_binary(&paths::fill_path(paths::VALIDATOR_SET, term)).await;
        assert_eq!(set.get_hash(), expected_hash);
    }
}

fn collect_references(value: &Value, references: &mut Vec<String>) {
    match value {
        Value::Object(fields) => {
            references.extend(fields.get("$ref").and_then(Value::as_str).map(String::from));
            fields.values().for_each(|field| collect_references(field, references));
        }
        Value::Array(items) => items.iter().for_each(|item| collect_references(item, references)),
        _ => {}
    }
}

#[tokio::test]
async fn openapi_document_has_only_served_paths_and_defined_schemas() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(2, 0).await;
    let document: Value = chain.get_json(paths::OPENAPI).await;
    let mut references = Vec::new();
    collect_references(&document, &mut references);
    references.iter().for_each(|reference| assert!(document.pointer(&reference[1..]).is_some(), "{reference}"));
    let documented_paths = document["paths"].as_object().unwrap();
    assert_eq!(documented_paths.len(), 38);
    for (path, item) in documented_paths {
        let path = paths::fill_path(path, TransactionId::ZERO);
        let request = if item.get("post").is_some() { chain.build_post(&path, "") } else { chain.build_get(&path) };
        let body = request.send().await.unwrap().text().await.unwrap();
        assert!(!body.contains("no such path") && !body.contains("does not support"), "{body}");
    }
}

#[tokio::test]
async fn status_shows_no_head_that_the_node_has_not_published() {
    let mut chain = ScriptedChain::start();
    for _ in 0..6 {
        chain.execute_block(&[]).await;
    }
    let status: Status = chain.get_json(paths::STATUS).await;
    assert_eq!((status.head_height, status.head_timestamp_ms), (Height(3), 2250));
}

#[tokio::test]
async fn block_above_the_retained_ones_is_not_reported_as_pruned() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(1, 0).await;
    chain.execute_block(&[]).await;
    let proof = Some(chain.sign_direct_child_proof(&chain.unfinalized_blocks[0]).into());
    chain.send_event(ChainEvent::Finalized { blocks: chain.unfinalized_blocks.clone(), proof }).await;
    assert_eq!(chain.get_error_code("/v1/blocks/2/contents").await, ErrorCode::NotFinal);
}
