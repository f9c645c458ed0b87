# A file lock outlived its drop while another thread started a process

- **Found by:** The project's own tests, in one of four runs on two cores.
- **Symptom:** A test dropped its bridge, opened the database again, and got `StorageError::Locked`.
- **Cause:** `FileLock` only closed its descriptor, which unlocks nothing while a duplicate exists. A child process has one until its `exec`.
  Another test of that binary starts a shell; that this shell held the lock is inferred, not observed.
- **Fix:** `FileLock` unlocks explicitly when it is dropped.
- **Cost:** One system call.
- **Test:** `drop_releases_a_lock_whose_descriptor_is_duplicated`.
