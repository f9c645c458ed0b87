//! The durable files of a node. All I/O is blocking. `docs/specification/storage.md` specifies the formats.
//!
//! Every store is built on one of two primitives: [`write_atomic_file`] for a value that is replaced, and
//! [`RecordFile`] for values that are appended. A store locks its directory against other processes.
//! After a failed write or fsync, a writer refuses all further writes.

#![forbid(unsafe_code)]

mod atomic_file;
mod block_log;
mod direct_reader;
mod direct_writer;
mod directory;
mod error;
mod format;
mod history;
mod record_file;
mod row_file;
mod signer_file;
mod signer_record;
mod snapshot;
mod spans;
mod term_archive;

pub use atomic_file::{Migration, overwrite_file, read_atomic_file, read_migrated_file, write_atomic_file};
pub use block_log::{
    BlockLog, BlockLogCopy, BlockLogReader, BlockPosition, EarlierBlockWriter, FinalizedTip, RecoveredLog,
    RetentionPolicy, StoredBlock,
};
pub use directory::{get_numbered_path, list_file_numbers, lock_directory, remove_file};
pub use error::{IoContext, StorageError, ignore_not_found};
pub use format::FileFormat;
pub use history::{HistoryStore, collect_frontier};
pub use record_file::{FIRST_RECORD_OFFSET, MAX_RECORD_SIZE, RECORD_HEADER_SIZE, Record, RecordFile, RecordReader};
pub use signer_file::{SignerContent, SignerFile, SignerIdentity};
pub use signer_record::SignerRecord;
pub use snapshot::{BulkReader, SnapshotReader, SnapshotStore, SnapshotWriter, StreamReader};
pub use term_archive::{TermArchive, TermElection, TermRecord};
pub use tilbury_files::FileLock;
