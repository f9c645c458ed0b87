//! Access to the list of terminals on the admin API.

use crate::network::Network;
use crate::node::RUNTIME;
use crate::workspace::Workspace;

#[test]
fn wildcard_listener_lists_terminals_only_with_its_token() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "");
    network.assemble_genesis();
    let gateway = &mut network.gateway;
    let address = gateway.get_admin_address();
    let fetch_status_code = |token: &str| {
        let request =
            reqwest::Client::builder().no_proxy().build().unwrap().get(format!("http://{address}/v1/terminals"));
        RUNTIME.block_on(async { request.bearer_auth(token).send().await }).unwrap().status().as_u16()
    };
    gateway.set_config(&format!("admin.listen_address = '{}'", address.replace("127.0.0.1", "0.0.0.0")));
    gateway.start_process();
    gateway.fetch_status();
    assert_eq!(fetch_status_code("secret"), 403);

    gateway.stop_process();
    tilbury_files::create_file(&gateway.get_path("admin.token"), b"secret\n", tilbury_files::PRIVATE_MODE).unwrap();
    gateway.set_config("admin.token_file = 'admin.token'");
    gateway.start_process();
    gateway.fetch_status();
    assert_eq!(["secret", "other", ""].map(fetch_status_code), [200, 401, 401]);
}
