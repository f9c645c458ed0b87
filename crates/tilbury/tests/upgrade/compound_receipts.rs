//! Released clients read every kind of receipt of protocol version 4.

use serde_json::{Value, json};
use tilbury_types::{
    Amount, AssetId, Capture, Compound, Ed25519SecretKey, Genesis, GovernanceAction, GovernanceRequest, Hold,
    IdempotencyKey, Instruction, KeyId, Lane, Leg, Reference, ShortBytes, Transaction, TransactionBody, Transfer,
    encode,
};

use crate::clients::Consumer;
use crate::cluster::Version::{Current, Released};
use crate::cluster::{Devnet, wait_until};

const USD: AssetId = AssetId(1);

/// Signs `compound` with `keys`, of which the first is the sender, and submits it to the gateway at `url`.
fn submit_compound(devnet: &Devnet, url: &str, keys: &[&Ed25519SecretKey], compound: Compound) {
    let genesis: Genesis =
        serde_json::from_slice(&std::fs::read(devnet.get_path("net/genesis.json")).unwrap()).unwrap();
    let (chain_id, expiry_ms) = (genesis.compute_chain_id(), jiff::Timestamp::now().as_millisecond() as u64 + 120_000);
    let body = TransactionBody::new(&chain_id, keys[0].get_address(), 0, expiry_ms, compound.into());
    let content = json!({ "transactions": [hex::encode(encode(&Transaction::sign_with_keys(&chain_id, keys, body)))] });
    let request = reqwest::Client::builder().no_proxy().build().unwrap().post(format!("{url}/v1/transactions"));
    let send_request = async { request.json(&content).send().await?.json::<Value>().await };
    let reply = tokio::runtime::Runtime::new().unwrap().block_on(send_request).unwrap();
    assert_eq!(reply["results"][0]["is_accepted"], true, "{reply}");
}

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn released_clients_verify_the_receipts_of_compound_transactions_and_rewards() {
    let devnet = Devnet::start(Current, crate::DEFAULT_SLOT_DURATION_MS, 0);
    let url = devnet.read_status()["gateway_urls"][0].as_str().unwrap().to_owned();
    let [authority, customer, merchant, owner] = ["authority", "account-0", "account-1", "owner-0"]
        .map(|name| tilbury_keys::read_account_key(&devnet.get_path(&format!("net/keys/{name}.key"))).unwrap());
    // Returns the entries since the account's first statement, after checking that they explain its balance.
    let fetch_statement = |key: &Ed25519SecretKey| {
        let address = key.get_address();
        let is_first = !devnet.get_path(&format!("{address}.proof")).exists();
        let options =
            format!("--output out.json --{} {address}.proof", if is_first { "proof" } else { "earlier-proof" });
        let summary = devnet.run_command(
            Released,
            &format!("statement --genesis net/genesis.json --gateway {url} {address} {options}"),
        );
        let mut assets = summary["assets"].as_array().unwrap().iter().filter(|asset| asset["asset"] == "USD");
        assert!(is_first || assets.all(|asset| asset["status"] == "reconciled"), "{summary}");
        std::fs::read_to_string(devnet.get_path("out.json")).unwrap()
    };
    let wait_for_entry =
        |key, text: &str| wait_until(&format!("a statement has {text}"), || fetch_statement(key).contains(text));
    [&authority, &customer, &merchant, &owner].into_iter().for_each(|key| drop(fetch_statement(key)));

    let to_leg = |action| Leg::Governance(Box::new(GovernanceRequest { fee_asset: USD, action }));
    let deadline_s = jiff::Timestamp::now().as_second() as u32 + 600;
    let build_instruction = |owner: &Ed25519SecretKey, id_byte, legs| Instruction {
        owner: Some(owner.get_address()),
        key: Some(IdempotencyKey { id: KeyId([id_byte; 16]), deadline_s }),
        legs,
    };
    let build_transfer = |invoice: &str| {
        let reference = Reference::Invoice(ShortBytes::new(invoice.as_bytes()).unwrap());
        Transfer { recipient: merchant.get_address(), lane: Lane(0), asset: USD, amount: Amount(500), reference }
    };
    let mint = Compound::new(
        None,
        vec![to_leg(GovernanceAction::Mint(USD, Amount(9000))), to_leg(GovernanceAction::Burn(USD, Amount(1)))],
    );
    submit_compound(&devnet, &url, &[&authority], mint);
    let quota = Leg::SetKeyQuota { fee_asset: USD, asset: USD, quota: Some(1000) };
    submit_compound(&devnet, &url, &[&authority], Compound::new(None, vec![quota]));
    ["\"burn\"", "unknown_35"].into_iter().for_each(|text| wait_for_entry(&authority, text));

    let consumers = [Consumer::Terminal, Consumer::Npm]
        .map(|consumer| (consumer, consumer.start_process(&devnet, &merchant.get_address().to_string(), &[&url])));
    let invoice = Leg::PayInvoice { transfer: build_transfer("second"), expiry_s: deadline_s };
    let [captured, released, expiring] = [
        ("captured", deadline_s),
        ("released", deadline_s),
        ("expired", jiff::Timestamp::now().as_second() as u32 + 10),
    ]
    .map(|(name, expiry_s)| Hold {
        transfer: build_transfer(name),
        expiry_s,
        hash_lock: None,
        request_expiry_s: Some(expiry_s),
    });
    let [hold_id, released_id] = [&captured, &released].map(|hold| hold.compute_requested_id().unwrap());
    let capture = Capture { hold_id, asset: USD, amount: Amount(300), preimage: ShortBytes::default() };
    let instructions = vec![
        build_instruction(&customer, 2, vec![captured.into(), released.into(), expiring.into()]),
        build_instruction(&merchant, 2, vec![Leg::Capture(capture), Leg::Release { hold_id: released_id, asset: USD }]),
        build_instruction(
            &authority,
            2,
            vec![Leg::SetAdmission { asset: USD, holder: merchant.get_address(), is_admitted: true }],
        ),
        build_instruction(&merchant, 1, vec![Leg::Cancel { fee_asset: USD }]),
        build_instruction(&customer, 1, vec![Leg::Transfer(build_transfer("first")), invoice.clone(), invoice]),
        build_instruction(&customer, 1, vec![Leg::Transfer(build_transfer("refused"))]),
        build_instruction(&authority, 1, vec![Leg::Transfer(build_transfer("third"))]),
    ];
    submit_compound(
        &devnet,
        &url,
        &[&merchant, &customer, &authority],
        Compound { instructions, ..Compound::default() },
    );
    for (consumer, _process) in &consumers {
        wait_until(&format!("the consumer {consumer:?} has three transfers and a capture"), || {
            consumer.read_sequences(&devnet).len() >= 4
        });
        assert_eq!(consumer.read_sequences(&devnet), [1, 2, 3, 4]);
    }
    for (key, code) in [
        (&merchant, 29),
        (&merchant, 30),
        (&customer, 31),
        (&customer, 24),
        (&merchant, 49),
        (&customer, 51),
        (&customer, 52),
        (&customer, 53),
        (&authority, 63),
    ] {
        wait_for_entry(key, &format!("unknown_{code}"));
    }
    wait_for_entry(&owner, &tilbury_types::REWARD_ADDRESS.to_string());
}
