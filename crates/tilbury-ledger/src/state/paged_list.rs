//! A list that grows by pages. Growing a `Vec` of a large shard would stall a block for the copy, and leave a free range that
//! no larger shard can use.

use std::ops::{Index, IndexMut};

use tilbury_parallel::prefetch_successors;

/// Size of a page. Only the first one starts smaller. With its header, the allocator rounds it up to 256 KiB.
const PAGE_SIZE: usize = if cfg!(test) { 256 } else { 252 << 10 };

#[derive(Clone, Debug)]
pub(crate) struct PagedList<T> {
    pages: Vec<Vec<T>>,
    length: usize,
}

impl<T> Default for PagedList<T> {
    fn default() -> Self {
        Self { pages: Vec::new(), length: 0 }
    }
}

impl<T> PagedList<T> {
    const PAGE_LENGTH: usize = PAGE_SIZE / size_of::<T>();

    #[inline]
    pub(crate) fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub(crate) fn get(&self, index: usize) -> Option<&T> {
        self.pages.get(index / Self::PAGE_LENGTH)?.get(index % Self::PAGE_LENGTH)
    }

    #[inline(always)]
    pub(crate) fn push(&mut self, item: T) -> &mut T {
        let page_index = self.length / Self::PAGE_LENGTH;
        if page_index == self.pages.len() {
            self.add_page();
        }
        self.length += 1;
        let item = self.pages[page_index].push_mut(item);
        prefetch_successors(item);
        item
    }

    #[cold]
    fn add_page(&mut self) {
        self.pages.push(Vec::with_capacity(self.length.min(Self::PAGE_LENGTH)));
    }

    /// Keeps the first `length` items, which exist.
    pub(crate) fn truncate(&mut self, length: usize) {
        self.pages.truncate(length / Self::PAGE_LENGTH + 1);
        if let Some(page) = self.pages.get_mut(length / Self::PAGE_LENGTH) {
            page.truncate(length % Self::PAGE_LENGTH);
        }
        self.length = length;
    }
}

impl<T> Index<usize> for PagedList<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        &self.pages[index / Self::PAGE_LENGTH][index % Self::PAGE_LENGTH]
    }
}

impl<T> IndexMut<usize> for PagedList<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.pages[index / Self::PAGE_LENGTH][index % Self::PAGE_LENGTH]
    }
}
