//! The global allocator and its options.

#![expect(unsafe_code, reason = "mimalloc's options and arenas have only a C interface")]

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

/// Adds `size` bytes of the kernel's pool of huge pages to the heap, for the life of the process.
///
/// The pool keeps its pages while no process uses them. So a virtual machine does not return them to its host, which
/// would have to fault each of them in again during a restart.
#[cfg(target_os = "linux")]
pub(crate) fn add_huge_pages(size: usize) -> std::io::Result<()> {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_HUGETLB;
    // SAFETY: a new anonymous mapping overlaps no other. Without `MAP_NORESERVE`, the kernel reserves all of its pages now.
    let start = unsafe { libc::mmap(std::ptr::null_mut(), size, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0) };
    if start == libc::MAP_FAILED {
        return Err(std::io::Error::last_os_error());
    }
    let (is_committed, is_pinned, is_zero) = (true, true, true);
    let any_numa_node = -1;
    // SAFETY: the range is writable and zero, nothing else refers to it, and it is never unmapped.
    let is_added =
        unsafe { libmimalloc_sys::mi_manage_os_memory(start, size, is_committed, is_pinned, is_zero, any_numa_node) };
    if is_added { Ok(()) } else { Err(std::io::Error::other("the allocator needs at least 64 MiB")) }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn add_huge_pages(_size: usize) -> std::io::Result<()> {
    Err(std::io::ErrorKind::Unsupported.into())
}

fn set_option(option: libmimalloc_sys::mi_option_t, value: std::ffi::c_long) {
    // SAFETY: the function stores an integer, and no other thread reads the options yet.
    unsafe { libmimalloc_sys::mi_option_set(option, value) }
}
