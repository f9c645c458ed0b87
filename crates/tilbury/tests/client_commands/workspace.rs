//! A temporary directory in which tests run the binary.

use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};

use serde_json::Value;

/// A key in the token of [`Workspace::create_token`].
pub(crate) const TOKEN_KEY: &str =
    "pkcs11:token=treasury;object=carol?module-path=/usr/lib/softhsm/libsofthsm2.so&pin-source=pin";
const TEST_TIMEOUT: Duration = Duration::from_secs(180);

pub(crate) fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn parse_lines(bytes: &[u8]) -> Vec<Value> {
    let complete_lines = bytes.split_inclusive(|byte| *byte == b'\n').filter(|line| line.ends_with(b"\n"));
    complete_lines.map(|line| serde_json::from_slice(line).unwrap()).collect()
}

/// A process that receives SIGKILL when it is dropped.
pub(crate) struct Process(pub(crate) Child);

impl Process {
    /// Returns whether the process has exited successfully, or `None` while it runs.
    pub(crate) fn poll_success(&mut self) -> Option<bool> {
        self.0.try_wait().unwrap().map(|status| status.success())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

pub(crate) struct Workspace(pub(crate) tempfile::TempDir);

impl Workspace {
    pub(crate) fn create() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub(crate) fn get_path(&self, file_name: &str) -> PathBuf {
        self.0.path().join(file_name)
    }

    pub(crate) fn write_file(&self, file_name: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.get_path(file_name), content).unwrap();
    }

    pub(crate) fn write_secret_file(&self, file_name: &str, content: impl AsRef<[u8]>) {
        self.write_file(file_name, content);
        self.set_mode(file_name, tilbury_files::PRIVATE_MODE);
    }

    /// Initializes a SoftHSM token.
    pub(crate) fn create_token(&self) {
        std::fs::create_dir(self.get_path("tokens")).unwrap();
        self.write_file("softhsm2.conf", format!("directories.tokendir = {}", self.get_path("tokens").display()));
        let mut command = Command::new("softhsm2-util");
        command.args("--init-token --free --label treasury --pin 1234 --so-pin 5678".split(' '));
        assert!(command.env("SOFTHSM2_CONF", self.get_path("softhsm2.conf")).output().unwrap().status.success());
        self.write_secret_file("pin", "1234\n");
    }

    pub(crate) fn set_mode(&self, file_name: &str, mode: u32) {
        std::fs::set_permissions(self.get_path(file_name), std::os::unix::fs::PermissionsExt::from_mode(mode)).unwrap();
    }

    pub(crate) fn read_file(&self, file_name: &str) -> Vec<u8> {
        std::fs::read(self.get_path(file_name)).unwrap()
    }

    /// Returns the JSON lines that the processes with `output_name` have printed.
    pub(crate) fn read_output(&self, output_name: &str) -> Vec<Value> {
        parse_lines(&self.read_file(output_name))
    }

    /// Waits until the consumer with `output_name` has subscribed, after which docs/receive/terminal.md allows payments.
    pub(crate) fn wait_for_consumer(&self, output_name: &str) {
        self.wait_for_event(output_name, "subscribed");
    }

    pub(crate) fn wait_for_event(&self, output_name: &str, event: &str) {
        let has_event = || self.read_output(output_name).iter().any(|line| line["event"] == event);
        wait_until(&format!("{output_name} has the event {event}"), has_event);
    }

    pub(crate) fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tilbury"));
        command.env("XDG_STATE_HOME", self.get_path("state")).env("SOFTHSM2_CONF", self.get_path("softhsm2.conf"));
        command.env("TILBURY_UNENCRYPTED_KEYS", "1");
        command.env("TILBURY_NEW_ORDER", "1");
        command.current_dir(self.0.path()).arg("--json").args(arguments.split_whitespace());
        command
    }

    /// Starts `tilbury --json ARGUMENTS`, and appends its standard output to the file `output_name`.
    pub(crate) fn spawn_command(&self, arguments: &str, output_name: &str) -> Process {
        self.spawn_built_command(self.build_command(arguments), output_name)
    }

    pub(crate) fn spawn_built_command(&self, mut command: Command, output_name: &str) -> Process {
        let output_file = File::options().create(true).append(true).open(self.get_path(output_name)).unwrap();
        // Linux can end a killed process's write at a page boundary, so a predecessor can leave an unterminated line.
        let terminated_length =
            self.read_file(output_name).iter().rposition(|byte| *byte == b'\n').map_or(0, |end| end + 1);
        output_file.set_len(terminated_length as u64).unwrap();
        Process(command.stdout(output_file).spawn().unwrap())
    }

    /// Runs `tilbury --json ARGUMENTS`, which must succeed, and returns its JSON lines.
    pub(crate) fn run_command(&self, arguments: &str) -> Vec<Value> {
        let Output { status, stdout, stderr } = self.build_command(arguments).output().unwrap();
        assert!(status.success(), "`{arguments}` failed: {}", String::from_utf8_lossy(&stderr));
        parse_lines(&stdout)
    }

    /// Runs `tilbury --json ARGUMENTS`, which must fail, and returns its error message.
    pub(crate) fn run_failing_command(&self, arguments: &str) -> String {
        self.run_until_error(arguments).1["error"].as_str().unwrap().to_owned()
    }

    /// Runs `tilbury --json ARGUMENTS`, which must be refused, fail or have no result. Returns its exit code and error.
    pub(crate) fn run_until_error(&self, arguments: &str) -> (i32, Value) {
        let Output { status, stderr, .. } = self.build_command(arguments).output().unwrap();
        assert!(
            matches!(status.code(), Some(1 | 3 | 4)),
            "`{arguments}`: {status}: {}",
            String::from_utf8_lossy(&stderr)
        );
        (status.code().unwrap(), parse_lines(&stderr).pop().unwrap())
    }
}
