//! Starts loading memory into the CPU cache, without waiting for it.

const CACHE_LINE_SIZE: usize = 64;

/// Starts loading the cache line in which `value` begins.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_address(std::ptr::from_ref(value).cast());
}

/// Starts loading every cache line of `items`.
#[inline(always)]
pub fn prefetch_slice<T>(items: &[T]) {
    let range = items.as_ptr_range();
    let mut line = range.start.cast::<u8>().map_addr(|address| address & !(CACHE_LINE_SIZE - 1));
    while line < range.end.cast() {
        prefetch_address(line);
        line = line.wrapping_add(CACHE_LINE_SIZE);
    }
}

#[inline(always)]
#[allow(unsafe_code, reason = "`std::hint::prefetch_read` is not stable")]
#[allow(unused_variables, reason = "other CPUs do not prefetch")]
fn prefetch_address(address: *const u8) {
    // SAFETY: every x86-64 CPU has the instruction. It accepts any address, and changes no register or memory.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    // SAFETY: the same holds for aarch64.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, preserves_flags, readonly));
    }
}
