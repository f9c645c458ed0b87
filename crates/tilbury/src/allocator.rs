//! The global allocator and its options.

#![expect(unsafe_code, reason = "mimalloc's options have only a C interface")]

#[cfg(not(feature = "test-tools"))]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Time for which freed memory stays mapped. With the default of 1 s, a node returns a block's buffers to the kernel just
/// before it needs them again, and zeroing pages took a third of its CPU time after a stall.
const PURGE_DELAY_MS: std::ffi::c_long = 20_000;
/// Size from which a freed allocation is returned to the kernel at once. The default of 32 MiB is below the receipts of a
/// full block, so every such block paid for their page faults during its execution.
const IMMEDIATE_PURGE_SIZE_KIB: std::ffi::c_long = 256 << 10;

/// Configures the allocator. It must run before other threads start.
pub(crate) fn configure_allocator() {
    set_option(libmimalloc_sys::mi_option_purge_delay, PURGE_DELAY_MS);
    set_option(libmimalloc_sys::mi_option_arena_purge_immediate_size, IMMEDIATE_PURGE_SIZE_KIB);
}

/// Keeps all freed memory mapped. It must run before other threads start.
pub(crate) fn disable_purging() {
    set_option(libmimalloc_sys::mi_option_purge_delay, -1);
}

fn set_option(option: libmimalloc_sys::mi_option_t, value: std::ffi::c_long) {
    // SAFETY: the function stores an integer, and no other thread reads the options yet.
    unsafe { libmimalloc_sys::mi_option_set(option, value) }
}
