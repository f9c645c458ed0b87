//! A memory limit that slow clients cannot exhaust.
//!
//! The client sets the lifetime of a body in transit, so the pool owns those bytes and evicts them, oldest first, when
//! it is full. A body is thus evicted only if newer bodies and reservations fill the rest of the pool. That does not
//! depend on client addresses, which many clients can share and one client can have many of.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tilbury_api::ErrorCode;
use tokio::sync::oneshot;

use crate::failure::{Failure, Result};

pub(crate) struct BufferPool {
    content_name: &'static str,
    limit: usize,
    state: Mutex<PoolState>,
}

#[derive(Default)]
struct PoolState {
    /// Total size of the [`Reservation`]s.
    reserved_size: usize,
    /// Total size of `entries`.
    evictable_size: usize,
    /// The content of each [`EvictableBuffer`], by an ID that ascends with the time of creation.
    entries: BTreeMap<u64, Entry>,
    next_id: u64,
}

struct Entry {
    bytes: Vec<u8>,
    /// Size of the bytes that the buffer's owner holds, and frees at the eviction.
    external_size: usize,
    /// Dropping it wakes [`EvictableBuffer::wait_for_eviction`].
    _eviction_sender: oneshot::Sender<()>,
}

impl PoolState {
    fn remove_entry(&mut self, id: u64) -> Option<Vec<u8>> {
        let Entry { bytes, external_size, .. } = self.entries.remove(&id)?;
        self.evictable_size -= bytes.len() + external_size;
        Some(bytes)
    }
}

impl BufferPool {
    /// Creates a pool of `limit` bytes. Refusals describe its content as `content_name`.
    pub(crate) fn new(content_name: &'static str, limit: usize) -> Arc<Self> {
        Arc::new(Self { content_name, limit, state: Mutex::default() })
    }

    pub(crate) fn get_limit(&self) -> usize {
        self.limit
    }

    pub(crate) fn get_used_size(&self) -> usize {
        let state = self.state.lock();
        state.reserved_size + state.evictable_size
    }

    /// Reserves `size` bytes for work that does not wait for the client.
    pub(crate) fn reserve_bytes(self: &Arc<Self>, size: usize) -> Result<Reservation> {
        let mut state = self.state.lock();
        self.free_bytes(&mut state, size, u64::MAX)?;
        state.reserved_size += size;
        Ok(Reservation { pool: self.clone(), size })
    }

    /// Stores `bytes` as the newest evictable buffer.
    pub(crate) fn insert_buffer(self: &Arc<Self>, bytes: Vec<u8>) -> Result<EvictableBuffer> {
        let (eviction_sender, eviction) = oneshot::channel();
        let mut state = self.state.lock();
        self.free_bytes(&mut state, bytes.len(), u64::MAX)?;
        let id = state.next_id;
        state.next_id += 1;
        state.evictable_size += bytes.len();
        state.entries.insert(id, Entry { bytes, external_size: 0, _eviction_sender: eviction_sender });
        Ok(EvictableBuffer { pool: self.clone(), id, eviction })
    }

    /// Evicts the oldest entries, up to and including `last_id`, until `size` further bytes fit.
    fn free_bytes(&self, state: &mut PoolState, size: usize, last_id: u64) -> Result<()> {
        let Some(max_evictable_size) = (self.limit - state.reserved_size).checked_sub(size) else {
            let message = format!("gateway is at its limit of {} bytes of {}", self.limit, self.content_name);
            return Err(Failure::new(ErrorCode::Overloaded, message));
        };
        while state.evictable_size > max_evictable_size {
            let (&id, _) = state.entries.range(..=last_id).next().ok_or_else(|| self.build_eviction_failure())?;
            state.remove_entry(id);
        }
        Ok(())
    }

    fn build_eviction_failure(&self) -> Failure {
        let (limit, content_name) = (self.limit, self.content_name);
        let message = format!("gateway is at its limit of {limit} bytes of {content_name}, and this was the oldest");
        Failure::new(ErrorCode::Overloaded, message)
    }
}

/// Bytes that count against a pool until this is dropped.
pub(crate) struct Reservation {
    pool: Arc<BufferPool>,
    size: usize,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.pool.state.lock().reserved_size -= self.size;
    }
}

/// A body that a client is sending or reading. After its eviction, every method fails with `overloaded`.
pub(crate) struct EvictableBuffer {
    pool: Arc<BufferPool>,
    id: u64,
    eviction: oneshot::Receiver<()>,
}

impl EvictableBuffer {
    /// Appends `chunk`. It evicts no newer buffer.
    pub(crate) fn append_chunk(&self, chunk: &[u8]) -> Result<()> {
        self.grow_entry(chunk.len(), |entry| entry.bytes.extend_from_slice(chunk))
    }

    /// Counts `size` further bytes that the caller holds, and must free at the eviction. It evicts no newer buffer.
    pub(crate) fn count_external_bytes(&self, size: usize) -> Result<()> {
        self.grow_entry(size, |entry| entry.external_size += size)
    }

    fn grow_entry(&self, size: usize, add_bytes: impl FnOnce(&mut Entry)) -> Result<()> {
        let mut state = self.pool.state.lock();
        self.pool.free_bytes(&mut state, size, self.id)?;
        add_bytes(state.entries.get_mut(&self.id).ok_or_else(|| self.pool.build_eviction_failure())?);
        state.evictable_size += size;
        Ok(())
    }

    /// Copies up to `max_size` bytes from `offset`, which must be inside the buffer.
    pub(crate) fn copy_chunk(&self, offset: usize, max_size: usize) -> Result<Bytes> {
        let state = self.pool.state.lock();
        let bytes = &state.entries.get(&self.id).ok_or_else(|| self.pool.build_eviction_failure())?.bytes[offset..];
        Ok(Bytes::copy_from_slice(&bytes[..max_size.min(bytes.len())]))
    }

    /// Returns the content, with a reservation in place of the evictable entry.
    pub(crate) fn take_bytes(self) -> Result<(Vec<u8>, Reservation)> {
        let mut state = self.pool.state.lock();
        let bytes = state.remove_entry(self.id).ok_or_else(|| self.pool.build_eviction_failure())?;
        let size = bytes.len();
        state.reserved_size += size;
        Ok((bytes, Reservation { pool: self.pool.clone(), size }))
    }

    /// Waits until the buffer is evicted, and returns the refusal. It must not be called again after it has returned.
    pub(crate) async fn wait_for_eviction(&mut self) -> Failure {
        let _ = (&mut self.eviction).await;
        self.pool.build_eviction_failure()
    }
}

impl Drop for EvictableBuffer {
    fn drop(&mut self) {
        // The binding frees the memory after the lock is released.
        let _bytes = self.pool.state.lock().remove_entry(self.id);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn create_full_pool<const N: usize>(sizes: [usize; N]) -> (Arc<BufferPool>, [EvictableBuffer; N]) {
        let pool = BufferPool::new("tests", sizes.iter().sum());
        let buffers = sizes.map(|size| pool.insert_buffer(vec![0; size]).unwrap());
        (pool, buffers)
    }

    fn list_evictions<const N: usize>(buffers: &[EvictableBuffer; N]) -> [bool; N] {
        buffers.each_ref().map(|buffer| buffer.copy_chunk(0, 1).is_err())
    }

    #[test]
    fn evicts_the_oldest_buffers_and_no_more_than_needed() {
        let (pool, mut buffers) = create_full_pool([1, 2, 90, 7]);
        assert!(buffers[0].wait_for_eviction().now_or_never().is_none());
        let reservation = pool.reserve_bytes(2).unwrap();
        assert_eq!((list_evictions(&buffers), pool.get_used_size()), ([true, true, false, false], 99));
        assert_eq!(buffers[0].wait_for_eviction().now_or_never().unwrap().0.code, ErrorCode::Overloaded);
        drop((reservation, buffers));
        assert_eq!(pool.get_used_size(), 0);
    }

    #[test]
    fn growing_buffer_evicts_only_older_ones() {
        let (_, buffers) = create_full_pool([10, 10, 10, 70]);
        for _ in 0..2 {
            assert_eq!(buffers[0].append_chunk(&[0; 20]).unwrap_err().0.code, ErrorCode::Overloaded);
            assert_eq!(list_evictions(&buffers), [true, false, false, false]);
        }
        buffers[2].append_chunk(&[1; 20]).unwrap();
        assert_eq!(list_evictions(&buffers), [true, true, false, false]);
        assert_eq!(buffers[2].copy_chunk(9, 2).unwrap()[..], [0, 1]);
    }

    #[test]
    fn complete_body_is_not_evicted_and_a_refused_reservation_evicts_nothing() {
        let (pool, [complete, incomplete]) = create_full_pool([60, 40]);
        let (bytes, _reservation) = complete.take_bytes().unwrap();
        assert_eq!(pool.reserve_bytes(41).err().unwrap().0.code, ErrorCode::Overloaded);
        assert_eq!((bytes.len(), pool.get_used_size()), (60, 100));
        pool.reserve_bytes(40).unwrap();
        assert_eq!(incomplete.take_bytes().err().unwrap().0.code, ErrorCode::Overloaded);
        assert_eq!(pool.get_used_size(), 60);
    }
}
