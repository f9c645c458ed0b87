//! The signer file.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use tempfile::tempdir;
use tilbury_storage::*;
use tilbury_types::{BlsPublicKey, ChainId};

use crate::fixtures::list_file_names;

const IDENTITY: SignerIdentity = SignerIdentity { chain_id: ChainId([1; 32]), vote_key: BlsPublicKey([2; 48]) };

fn load_content(path: &Path, identity: SignerIdentity) -> Result<SignerContent, StorageError> {
    SignerFile::open(path, identity)?.load(&|state| Ok([b"migrated ", state].concat()))
}

#[test]
fn signer_file_is_created_once_and_locked() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("signer/state");
    assert_eq!(load_content(&path, IDENTITY).unwrap(), SignerContent::Missing);
    let mut signer_file = SignerFile::create_new(&path, IDENTITY, b"first").unwrap();
    assert!(matches!(SignerFile::open(&path, IDENTITY), Err(StorageError::Locked(_))));
    signer_file.write(b"second").unwrap();
    drop(signer_file);
    assert!(matches!(SignerFile::create_new(&path, IDENTITY, b""), Err(StorageError::AlreadyExists(_))));
    fs::write(path.with_added_extension("tmp"), b"incomplete write").unwrap();
    assert_eq!(load_content(&path, IDENTITY).unwrap(), SignerContent::Valid(b"second".into()));
    assert_eq!(list_file_names(path.parent().unwrap()), ["state", "state.lock"]);
}

#[test]
fn signer_file_reports_any_changed_or_missing_byte() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("state");
    let mut signer_file = SignerFile::create_new(&path, IDENTITY, b"watermark").unwrap();
    let original = fs::read(&path).unwrap();
    for index in 0..original.len() {
        let mut changed = original.clone();
        changed[index] ^= 1;
        for bytes in [&changed[..], &original[..index]] {
            fs::write(&path, bytes).unwrap();
            assert!(matches!(signer_file.load(&|_| unreachable!()), Ok(SignerContent::Corrupt(_))), "index {index}");
        }
    }
}

#[test]
fn later_writes_replace_one_sector_in_place() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("state");
    let mut signer_file = SignerFile::create_new(&path, IDENTITY, b"a longer first state").unwrap();
    let first_file = fs::File::open(&path).unwrap();
    signer_file.write(b"second").unwrap();
    let metadata = path.metadata().unwrap();
    assert_eq!((metadata.ino(), metadata.len()), (first_file.metadata().unwrap().ino(), 512));
    drop(signer_file);
    assert_eq!(load_content(&path, IDENTITY).unwrap(), SignerContent::Valid(b"second".into()));
}

#[test]
fn signer_file_stays_failed() {
    let directory = tempdir().unwrap();
    let (signer_directory, moved_directory) = (directory.path().join("signer"), directory.path().join("moved"));
    let path = signer_directory.join("state");
    let mut signer_file = SignerFile::create_new(&path, IDENTITY, b"first").unwrap();
    fs::rename(&signer_directory, &moved_directory).unwrap();
    assert!(matches!(signer_file.write(b"second"), Err(StorageError::Io { operation: "write", .. })));
    fs::rename(&moved_directory, &signer_directory).unwrap();
    assert!(matches!(signer_file.write(b"third"), Err(StorageError::WriterFailed(_))));
    drop(signer_file);
    assert_eq!(load_content(&path, IDENTITY).unwrap(), SignerContent::Valid(b"first".into()));
}

#[test]
fn signer_file_is_written_again_when_it_loads() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("state");
    SignerFile::create_new(&path, IDENTITY, b"watermark").unwrap();
    let first_file = fs::File::open(&path).unwrap();
    assert_eq!(load_content(&path, IDENTITY).unwrap(), SignerContent::Valid(b"watermark".into()));
    assert_ne!(path.metadata().unwrap().ino(), first_file.metadata().unwrap().ino());
}

#[test]
fn version_1_signer_file_is_adopted_once_and_then_refused_to_others() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("state");
    write_atomic_file(&path, FileFormat { magic: *b"TLBYSIGN", version: 1 }, b"state").unwrap();
    for _ in 0..2 {
        assert_eq!(load_content(&path, IDENTITY).unwrap(), SignerContent::Valid(b"migrated state".into()));
    }
    let content = fs::read(&path).unwrap();
    for (identity, expected_name) in [
        (SignerIdentity { chain_id: ChainId::ZERO, ..IDENTITY }, "chain_id"),
        (SignerIdentity { vote_key: BlsPublicKey::ZERO, ..IDENTITY }, "vote_key"),
    ] {
        let error = load_content(&path, identity).unwrap_err();
        assert!(
            matches!(error, StorageError::ForeignFile { field_name, .. } if field_name == expected_name),
            "{error}"
        );
    }
    assert_eq!(fs::read(&path).unwrap(), content);
}
