//! A SeaweedFS server on loopback ports, which accepts only signed S3 requests. `weed` and `curl` must be on the `PATH`.

use std::process::{Child, Command, Stdio};

use serde_json::json;
use tilbury_devnet::PortLease;

use crate::node::send_request;
use crate::workspace::{Workspace, wait_until};

pub(crate) struct SeaweedServer {
    pub(crate) endpoint: String,
    process: Child,
    _port_lease: PortLease,
}

impl SeaweedServer {
    /// Starts the server with the bucket `records`, and writes its access key to `s3.secret`.
    pub(crate) fn start(workspace: &Workspace) -> Self {
        let credentials = json!([{ "accessKey": "tester", "secretKey": "correct-horse" }]);
        let identity = json!({ "name": "tester", "credentials": credentials, "actions": ["Admin"] });
        workspace.write_file("s3.json", json!({ "identities": [identity] }).to_string());
        workspace.write_secret_file("s3.secret", "tester:correct-horse\n");
        std::fs::create_dir(workspace.get_path("seaweedfs")).unwrap();
        let (port_lease, mut command) = (PortLease::acquire(8).unwrap(), Command::new("weed"));
        command.args(["-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.peers=none"]);
        command.args(["-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=32"]);
        command.args(["-s3", "-s3.config=../s3.json", "-s3.port.iceberg=0"]);
        command.args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]);
        for (name, [port, grpc_port]) in
            ["s3", "master", "volume", "filer"].iter().zip(port_lease.get_ports().as_chunks().0)
        {
            command.args([format!("-{name}.port={port}"), format!("-{name}.port.grpc={grpc_port}")]);
        }
        let log = std::fs::File::create(workspace.get_path("seaweedfs.log")).unwrap();
        command.current_dir(workspace.get_path("seaweedfs")).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        let (endpoint, process) = (format!("http://127.0.0.1:{}", port_lease.get_ports()[0]), command.spawn().unwrap());
        let server = Self { endpoint, process, _port_lease: port_lease };
        wait_until("SeaweedFS refuses an unsigned request", || {
            send_request(&format!("{}/records", server.endpoint), None).is_some_and(|(status, _)| status == 403)
        });
        let mut command = Command::new("curl");
        command.args([
            "--fail",
            "--noproxy",
            "*",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "--user",
            "tester:correct-horse",
        ]);
        command.args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--request", "PUT"]);
        let output = command.arg(format!("{}/records", server.endpoint)).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        server
    }
}

impl Drop for SeaweedServer {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
