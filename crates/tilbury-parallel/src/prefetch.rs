//! Starts loading memory into the CPU cache, without waiting for it.

const CACHE_LINE_SIZE: usize = 64;
/// The distance in bytes by which [`prefetch_successors`] is ahead.
const SUCCESSOR_DISTANCE: usize = 12 * CACHE_LINE_SIZE;
/// Number of addresses that a [`PrefetchList`] collects.
const LIST_LENGTH: usize = 128;

/// Starts loading the cache line in which `value` begins.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_address(std::ptr::from_ref(value).cast());
}

/// Starts loading the memory some way after `item`, for a loop that reads or appends the items of a list in order.
///
/// The CPU's own prefetcher stops at each page, and loses a list that advances once in hundreds of instructions.
#[inline(always)]
pub fn prefetch_successors<T>(item: &T) {
    let address = std::ptr::from_ref(item).cast::<u8>().wrapping_add(SUCCESSOR_DISTANCE);
    (0..size_of::<T>()).step_by(CACHE_LINE_SIZE).for_each(|offset| prefetch_address(address.wrapping_add(offset)));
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

/// Collects values on different pages, and prefetches them in one short loop when it is full or dropped.
///
/// A prefetch that misses the TLB stays in the CPU's instruction window until the page walk ends, which takes about
/// 170 ns in a virtual machine. So the walks overlap only if few instructions are between the prefetches.
pub struct PrefetchList {
    addresses: [*const u8; LIST_LENGTH],
    length: usize,
}

impl Default for PrefetchList {
    #[inline]
    fn default() -> Self {
        Self { addresses: [std::ptr::null(); _], length: 0 }
    }
}

impl PrefetchList {
    /// Adds the cache line in which `value` begins. The value may change or move meanwhile.
    #[inline(always)]
    pub fn push_value<T: ?Sized>(&mut self, value: &T) {
        if self.length >= LIST_LENGTH {
            self.prefetch_values();
        }
        self.addresses[self.length] = std::ptr::from_ref(value).cast();
        self.length += 1;
    }

    /// Starts loading the values, and empties the list.
    #[inline]
    pub fn prefetch_values(&mut self) {
        self.addresses[..std::mem::take(&mut self.length)].iter().copied().for_each(prefetch_address);
    }
}

impl Drop for PrefetchList {
    #[inline]
    fn drop(&mut self) {
        self.prefetch_values();
    }
}

/// Starts loading `values` through a [`PrefetchList`].
#[inline]
pub fn prefetch_values<'a, T: ?Sized + 'a>(values: impl Iterator<Item = &'a T>) {
    let mut list = PrefetchList::default();
    values.for_each(|value| list.push_value(value));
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
