//! A local EVM node with funded accounts.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

alloy::sol!(
    #[sol(rpc)]
    TestToken,
    "../tilbury-relay/artifacts/TestToken.json"
);

pub(crate) struct EvmNode {
    process: Child,
    pub(crate) url: String,
    /// The hexadecimal private keys of its funded accounts.
    pub(crate) keys: Vec<String>,
}

/// Starts the executable in `contracts/node_modules`, and not its launcher script, which a kill would leave running.
pub(crate) fn start_evm_node() -> EvmNode {
    let packages = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../contracts/node_modules/@foundry-rs");
    let packages = std::fs::read_dir(packages).expect("`npm ci --prefix contracts` has run");
    let executable = packages.map(|entry| entry.unwrap().path().join("bin/anvil")).find(|path| path.is_file()).unwrap();
    let process = Command::new(executable).args(["--hardfork", "osaka", "--port", "0"]).stdout(Stdio::piped()).spawn();
    let mut node = EvmNode { process: process.unwrap(), url: String::new(), keys: Vec::new() };
    let mut lines = BufReader::new(node.process.stdout.take().unwrap()).lines();
    while node.url.is_empty() {
        let line = lines.next().unwrap().unwrap();
        node.keys.extend(line.split(' ').find(|word| word.len() == 66 && word.starts_with("0x")).map(String::from));
        node.url.extend(line.strip_prefix("Listening on ").map(|address| format!("http://{address}")));
    }
    std::thread::spawn(move || lines.map_while(Result::ok).count());
    node
}

impl Drop for EvmNode {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
