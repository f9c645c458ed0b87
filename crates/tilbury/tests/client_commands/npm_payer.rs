//! The payer of the npm package, on a real cluster.

use std::process::Command;

use crate::cluster::Cluster;

#[test]
fn npm_package_pays_and_proves_the_result() {
    let cluster = Cluster::start(40);
    let (workspace, chain) = (&cluster.workspace, cluster.format_chain_arguments());
    let issuer = cluster.generate_key("issuer.key");
    for (code, fee) in [("FEE", "50"), ("EUR", "0.01")] {
        let asset = format!("--code {code} --decimals 2 --fee {fee} --account-price 0 --issuer {issuer}");
        workspace.run_command(&format!("authority add-asset {chain} --key devnet/keys/authority.key {asset}"));
    }
    workspace.run_command(&format!("issuer mint {chain} --key issuer.key --asset EUR --amount 5"));

    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packages/verifier/test/pay-on-cluster.js");
    let gateway_url = chain.rsplit(',').next().unwrap();
    let mut command = Command::new("node");
    command.args([script, &cluster.get_address(2).to_string(), gateway_url, env!("CARGO_BIN_EXE_tilbury")]);
    command.env("XDG_STATE_HOME", workspace.get_path("state")).current_dir(workspace.get_path(""));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
    assert_eq!(cluster.fetch_balance(2), "1000022.50");
}
