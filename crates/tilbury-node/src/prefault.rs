//! Page faults ahead of the load. The allocator must keep freed memory mapped for them to have an effect.

use crate::NodeError;
use crate::supervisor::Supervisor;

/// Size of one allocation. The allocator can split such a range for any thread once it is free.
const CHUNK_SIZE: usize = 16 << 20;

/// Maps `prefault_bytes` of free heap in the background. The ledger must be loaded, or it would take that memory.
pub(crate) fn start_prefault(supervisor: &Supervisor, prefault_bytes: u64) -> Result<(), NodeError> {
    let chunk_count = prefault_bytes.div_ceil(CHUNK_SIZE as u64);
    let touch_chunks = move || {
        crate::lower_thread_priority();
        // Zeros could come from the kernel without a write.
        let chunks: Vec<_> = (0..chunk_count).map(|_| vec![1u8; CHUNK_SIZE]).collect();
        std::hint::black_box(chunks);
        Ok(())
    };
    if chunk_count > 0 {
        supervisor.spawn_thread("prefault", touch_chunks)?;
    }
    Ok(())
}
