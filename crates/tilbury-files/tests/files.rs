//! Tests of durable writes and locks.

use std::fs::{self, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::time::SystemTime;

use tilbury_files::*;

fn read_mode(path: &Path) -> u32 {
    path.metadata().unwrap().permissions().mode() & 0o777
}

#[test]
fn replacement_keeps_the_mode_and_follows_a_link() {
    let directory = tempfile::tempdir().unwrap();
    let (path, link_path) = (directory.path().join("results.csv"), directory.path().join("link"));
    replace_file(&path, b"first").unwrap();
    symlink(&path, &link_path).unwrap();
    for mode in [0o600, 0o666] {
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        replace_file(&link_path, &mode.to_le_bytes()).unwrap();
        assert_eq!((read_mode(&path), fs::read(&path).unwrap()), (mode, mode.to_le_bytes().to_vec()));
    }
    assert!(link_path.is_symlink());
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
}

#[test]
fn refuses_to_replace_a_directory_or_a_dangling_link() {
    let directory = tempfile::tempdir().unwrap();
    let link_path = directory.path().join("link");
    symlink("missing", &link_path).unwrap();
    for path in [directory.path(), &link_path] {
        assert_eq!(replace_file(path, b"content").unwrap_err().to_string(), "not a regular file");
    }
}

#[test]
fn creation_never_overwrites() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("keys/vote/key");
    create_directory(path.parent().unwrap()).unwrap();
    create_file(&path, b"first", PRIVATE_MODE).unwrap();
    assert_eq!(create_file(&path, b"second", DEFAULT_MODE).unwrap_err().kind(), ErrorKind::AlreadyExists);
    assert_eq!((read_mode(&path), fs::read(&path).unwrap()), (0o600, b"first".to_vec()));
    assert_eq!(fs::read_dir(path.parent().unwrap()).unwrap().count(), 1);
}

#[test]
fn rewrite_writes_the_file_without_changing_it() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("log");
    let content: Vec<u8> = (0..600_001_u32).flat_map(u32::to_le_bytes).collect();
    fs::write(&path, &content).unwrap();
    File::open(&path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    rewrite_file(&path).unwrap();
    assert!(fs::read(&path).unwrap() == content);
    assert_ne!(path.metadata().unwrap().modified().unwrap(), SystemTime::UNIX_EPOCH);
}

#[test]
fn lock_excludes_every_name_of_a_file_until_it_is_dropped() {
    let directory = tempfile::tempdir().unwrap();
    let (path, link_path) = (directory.path().join("state"), directory.path().join("link"));
    fs::write(&path, b"").unwrap();
    symlink(&path, &link_path).unwrap();
    let lock = FileLock::acquire(&get_lock_path(&path)).unwrap();
    assert!(FileLock::try_acquire(&get_lock_path(&link_path)).unwrap().is_none());
    drop(lock);
    assert!(FileLock::try_acquire(&get_lock_path(&link_path)).unwrap().is_some());
}
