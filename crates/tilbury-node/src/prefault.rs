//! Page faults ahead of the load. The allocator must keep freed memory mapped for them to have an effect.

use std::sync::Arc;

use crate::NodeError;
use crate::context::Context;

/// Size of one allocation. The allocator can split such a range for any thread once it is free.
const CHUNK_SIZE: usize = 16 << 20;

/// Maps `prefault_bytes` of free heap in the background. The ledger must be loaded, or it would take that memory.
pub(crate) fn start_prefault(context: &Arc<Context>) -> Result<(), NodeError> {
    let chunk_count = context.config.prefault_bytes.div_ceil(CHUNK_SIZE as u64);
    let touch_chunks = move |_: &Arc<Context>| {
        crate::lower_thread_priority();
        // Zeros could come from the kernel without a write.
        let chunks: Vec<_> = (0..chunk_count).map(|_| vec![1u8; CHUNK_SIZE]).collect();
        std::hint::black_box(chunks);
        Ok(())
    };
    if chunk_count > 0 {
        context.spawn_thread("prefault", touch_chunks)?;
    }
    Ok(())
}
