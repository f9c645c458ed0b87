//! Cleanup that also runs when this process ends by SIGKILL.
//!
//! A shell reads from a pipe whose write end only this process holds. The kernel closes that end whatever ends this
//! process, and the shell then runs its cleanup command.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

struct Watchdog(Child);

impl Watchdog {
    fn spawn(cleanup_command: &str, argument: &Path) -> Result<Self> {
        // An orphaned process group that has a stopped member receives SIGHUP.
        let script = format!("trap '' HUP INT TERM; read _; {cleanup_command}");
        let mut command = Command::new("sh");
        command.arg("-c").arg(script).arg(argument).process_group(0);
        let child = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        Ok(Self(child.context("cannot start sh")?))
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        // `wait` closes the pipe first. Its only failure is a child that is already reaped.
        self.0.wait().ok();
    }
}

/// A process group whose members are killed when this value is dropped or this process ends.
pub struct ProcessGroup(Watchdog);

impl ProcessGroup {
    /// Creates the group.
    ///
    /// # Errors
    /// Fails if `sh` cannot be started.
    pub fn create() -> Result<Self> {
        Watchdog::spawn("kill -s KILL 0", Path::new("tilbury-watchdog")).map(Self)
    }

    /// Returns the group's ID, for [`CommandExt::process_group`].
    pub fn get_id(&self) -> i32 {
        self.0.0.id() as i32
    }
}

/// A directory that is deleted when this value is dropped or this process ends.
pub(crate) struct TemporaryDirectory {
    path: PathBuf,
    _watchdog: Watchdog,
}

impl TemporaryDirectory {
    pub(crate) fn create() -> Result<Self> {
        let directory = tempfile::Builder::new().prefix("tilbury-").tempdir();
        let path = directory.context("cannot create a temporary directory")?.keep();
        // The second attempt covers files that a process created while it was being killed.
        let _watchdog = Watchdog::spawn(r#"rm -rf -- "$0" || { sleep 1; rm -rf -- "$0"; }"#, &path)?;
        Ok(Self { path, _watchdog })
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.path
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn dropping_group_kills_its_members() {
        let group = ProcessGroup::create().unwrap();
        let mut member = Command::new("sleep").arg("600").process_group(group.get_id()).spawn().unwrap();
        drop(group);
        assert_eq!(member.wait().unwrap().signal(), Some(9));
    }

    #[test]
    fn dropping_directory_deletes_its_content() {
        let directory = TemporaryDirectory::create().unwrap();
        let path = directory.get_path().to_owned();
        std::fs::write(path.join("file"), "content").unwrap();
        drop(directory);
        assert!(!path.exists());
    }
}
