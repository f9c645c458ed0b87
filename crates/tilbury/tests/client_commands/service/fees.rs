//! A fee that rises while the service runs.

use super::*;

#[test]
fn fee_that_rises_above_the_limit_stops_new_orders_but_not_the_retry_of_a_paid_one() {
    let sender = Sender::create_on_cluster(crate::cluster::Cluster::start(200).into());
    let replica = Replica::start(&sender, &sender.get_gateway_url(), "");
    let payout = build_payout(&sender, "1", &format_deadline(600));
    let put_payout = |index: u32| summarize_response(replica.put_json(&format!("/v1/payouts/order-{index}"), &payout));
    assert_eq!(put_payout(0), "200 paid");
    let fees = "issuer set-fees --key devnet/keys/authority.key --asset USD --fee 50 --account-price 0.10";
    sender.cluster.workspace.run_command(&format!("{fees} {}", sender.cluster.format_chain_arguments()));
    // The ledger charges the old fee for five more minutes, so the orders until the service's next proof of the fees are paid.
    let mut answers = (1..200).map(|index| (index, put_payout(index)));
    let (paid_count, refusal) = answers.find(|(_, answer)| answer != "200 paid").unwrap();
    assert_eq!([refusal, put_payout(0)], ["422 high_fee", "200 paid"]);
    assert_eq!(sender.fetch_balance(), format!("{paid_count}.00"));
}
