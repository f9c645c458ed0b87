//! The holds and quotes of the npm package.

use super::*;

#[test]
fn npm_package_requests_and_places_holds_and_accepts_quotes() {
    let Corridor { cluster, .. } = &Corridor::start();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packages/verifier/test/remit-on-cluster.js");
    let mut command = std::process::Command::new("node");
    command.args([script, cluster.format_chain_arguments().rsplit(',').next().unwrap(), env!("CARGO_BIN_EXE_tilbury")]);
    command.env("XDG_STATE_HOME", cluster.workspace.get_path("state")).current_dir(cluster.workspace.get_path(""));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}
