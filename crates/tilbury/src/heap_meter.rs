//! A global allocator that counts each thread's heap use, for `bench-catch-up`.

#![expect(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: CountingAllocator<MiMalloc> = CountingAllocator(MiMalloc);

thread_local! {
    /// The current and the peak bytes since the measurement started, or `None` outside a measurement.
    static USAGE: Cell<Option<(isize, isize)>> = const { Cell::new(None) };
}

/// Runs `run_workload`, and returns the peak of the bytes that it held allocated on this thread.
pub(crate) fn measure_peak_heap(run_workload: &mut dyn FnMut()) -> usize {
    USAGE.set(Some((0, 0)));
    run_workload();
    USAGE.take().map_or(0, |(_, peak_bytes)| peak_bytes.unsigned_abs())
}

#[inline]
fn record_change(allocated_bytes: usize, freed_bytes: usize) {
    if let Some((current_bytes, peak_bytes)) = USAGE.get() {
        // A reallocation can hold both blocks at once.
        let high_bytes = current_bytes.saturating_add_unsigned(allocated_bytes);
        USAGE.set(Some((high_bytes.saturating_sub_unsigned(freed_bytes), peak_bytes.max(high_bytes))));
    }
}

struct CountingAllocator<A>(A);

// SAFETY: every method forwards its arguments unchanged to the inner allocator. `USAGE` has a constant initializer and
// no destructor, so accessing it neither allocates nor panics.
unsafe impl<A: GlobalAlloc> GlobalAlloc for CountingAllocator<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_change(layout.size(), 0);
        unsafe { self.0.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        record_change(layout.size(), 0);
        unsafe { self.0.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        record_change(new_size, layout.size());
        unsafe { self.0.realloc(pointer, layout, new_size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_change(0, layout.size());
        unsafe { self.0.dealloc(pointer, layout) }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    fn reports_the_peak_and_not_the_total() {
        let peak_bytes = measure_peak_heap(&mut || {
            let _held = black_box(vec![1u8; 100]);
            (0..3).for_each(|_| drop(black_box(vec![0u8; 1000])));
        });
        assert_eq!(peak_bytes, 1100);
    }
}
