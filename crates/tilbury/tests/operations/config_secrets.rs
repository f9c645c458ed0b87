//! No error in a server's configuration repeats the credentials of a URL.

use crate::workspace::Workspace;

const URL: &str = "https://name:hunter2@127.0.0.1:1";
const NODE_KEYS: &str = "genesis_file = 'genesis.json'\ndata_directory = 'data'\nnetwork_key_file = 'network.key'";

#[test]
fn error_in_a_list_of_urls_omits_their_credentials() {
    let workspace = Workspace::create();
    for (command, config, expected_text) in [
        ("edge", format!("gateways = '{URL}'"), "a list of URLs"),
        ("edge", format!("gateways = ['{URL}' '{URL}']"), "line 1"),
        ("edge", format!("gateway = ['{URL}']"), "unknown field"),
        ("node", format!("{NODE_KEYS}\ngateway.receipt_sources = '{URL}'"), "a list of URLs"),
    ] {
        workspace.write_secret_file("server.toml", config);
        let error = workspace.run_failing_command(&format!("{command} --config server.toml"));
        assert!(error.contains(expected_text) && !error.contains("hunter2"), "{error}");
    }
}
