//! Input: a height, an object of an archived segment of blocks, and a patch of that object. Only the true block may be
//! returned, apart from its proposer's signature.

#![no_main]

use std::sync::{Arc, LazyLock};

use futures_executor::block_on;
use object_store::memory::InMemory;
use tilbury_archive::{Archive, BlockSegmentWriter, Series, Span};
use tilbury_fuzz::{CHAIN, patch_object, select_item};
use tilbury_types::Block;

const SEGMENT: Span = Span { level: 0, number: 0 };

/// The objects of a segment that starts with the blocks of `CHAIN`.
static ORIGINAL: LazyLock<Arc<InMemory>> = LazyLock::new(|| {
    let store = Arc::new(InMemory::new());
    let mut writer = BlockSegmentWriter::new(&Archive::from_store(store.clone(), &CHAIN.id), SEGMENT);
    for (height, (block, batches)) in SEGMENT.iterate_heights().zip(CHAIN.blocks.iter().cycle()) {
        let mut block = block.clone();
        block.header.height = height;
        block_on(writer.add_block(&block, batches.iter().map(|batch| batch.as_bytes().to_vec()).collect())).unwrap();
    }
    block_on(writer.finish_segment()).unwrap();
    store
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(((block, batches), input)) = select_item(&CHAIN.blocks, input) else { return };
    let store = ORIGINAL.fork();
    let is_changed = patch_object(&store, input).is_some();
    let archive = Archive::from_store(Arc::new(store), &CHAIN.id);
    let read_block = async {
        archive.read_block(&CHAIN.id, &archive.read_manifest(Series::Blocks, SEGMENT).await?, &block.header).await
    };
    match block_on(read_block) {
        Ok((found, found_batches)) => {
            assert_eq!(Block { proposer_signature: block.proposer_signature, ..found }, *block);
            assert!(found_batches.iter().eq(batches.iter().map(Arc::as_ref)));
        }
        Err(error) => assert!(is_changed, "{error}"),
    }
});
