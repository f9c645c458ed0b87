//! A PostgreSQL server from Debian's package, on a loopback port, which accepts only TLS with a password.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, Uid, User};
use tilbury_devnet::PortLease;

use crate::workspace::{Workspace, wait_until};

const PASSWORD: &str = "correct-horse";

pub(crate) struct PostgresServer {
    /// It has the server's certificate as `server.crt`.
    pub(crate) workspace: Workspace,
    port_lease: PortLease,
    /// The owner of the server, which refuses to run as root.
    user: Option<User>,
    process: Option<Child>,
}

impl PostgresServer {
    pub(crate) fn start() -> Self {
        let port_lease = PortLease::acquire(1).unwrap();
        let port = port_lease.get_ports()[0];
        let user = Uid::effective().is_root().then(|| User::from_name("nobody").unwrap().unwrap());
        let (workspace, identity) =
            (Workspace::create(), rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
        workspace.write_file("server.crt", identity.cert.pem());
        workspace.write_secret_file("server.key", identity.signing_key.serialize_pem());
        workspace.write_file("password", PASSWORD);
        for (user, name) in user.iter().cycle().zip(["", "server.crt", "server.key", "password"]) {
            std::os::unix::fs::chown(workspace.get_path(name), Some(user.uid.as_raw()), None).unwrap();
        }
        let mut server = Self { workspace, port_lease, user, process: None };
        let output = server
            .build_command("initdb")
            .args(["--no-sync", "--username=bridge", "--pwfile=password", "data"])
            .output();
        assert!(output.as_ref().is_ok_and(|output| output.status.success()), "{output:?}");
        server.workspace.write_file("data/pg_hba.conf", "hostssl all all 127.0.0.1/32 scram-sha-256\n");
        let settings = format!(
            "listen_addresses = '127.0.0.1'\nport = {port}\nunix_socket_directories = ''\nshared_buffers = 16MB\n\
             dynamic_shared_memory_type = mmap\nssl = on\nssl_cert_file = '../server.crt'\nssl_key_file = '../server.key'\n"
        );
        server.workspace.write_file("data/postgresql.conf", settings);
        server.restart_process();
        server
    }

    fn build_command(&self, program: &str) -> Command {
        let versions = std::fs::read_dir("/usr/lib/postgresql").expect("the package postgresql is installed");
        let paths = versions.map(|entry| entry.unwrap().path().join("bin")).filter(|path| path.join("initdb").exists());
        let mut command = Command::new(paths.max().expect("the package postgresql is installed").join(program));
        if let Some(user) = &self.user {
            command.uid(user.uid.as_raw()).gid(user.gid.as_raw());
        }
        command.env_clear().current_dir(self.workspace.get_path(""));
        command
    }

    /// Ends the server without a checkpoint, as a crash does.
    fn abort_process(&mut self) {
        if let Some(mut process) = self.process.take() {
            kill(Pid::from_raw(process.id().cast_signed()), Signal::SIGQUIT).unwrap();
            process.wait().unwrap();
        }
    }

    pub(crate) fn restart_process(&mut self) {
        self.abort_process();
        self.process = Some(self.build_command("postgres").args(["-D", "data"]).stderr(Stdio::null()).spawn().unwrap());
        wait_until("the server accepts queries", || self.run_query("SELECT 1").is_ok());
    }

    pub(crate) fn format_url(&self) -> String {
        format!("postgres://bridge:{PASSWORD}@127.0.0.1:{}/postgres?sslmode=require", self.port_lease.get_ports()[0])
    }

    /// Returns the SQL statements that replace the database's objects with their present state.
    pub(crate) fn dump_database(&self) -> String {
        let output = self.build_command("pg_dump").args(["--clean", "--inserts", &self.format_url()]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        // A backslash starts a command of psql.
        String::from_utf8_lossy(&output.stdout).split_inclusive('\n').filter(|line| !line.starts_with('\\')).collect()
    }

    /// Returns the rows of `query` as lines, with `|` between their values.
    pub(crate) fn run_query(&self, query: &str) -> Result<String, String> {
        let arguments = ["--no-psqlrc", "--no-align", "--tuples-only", "--command", query, &self.format_url()];
        let output = self.build_command("psql").args(arguments).output().unwrap();
        match output.status.success() {
            true => Ok(String::from_utf8_lossy(&output.stdout).trim_end().into()),
            false => Err(String::from_utf8_lossy(&output.stderr).into()),
        }
    }
}

impl Drop for PostgresServer {
    fn drop(&mut self) {
        self.abort_process();
    }
}
