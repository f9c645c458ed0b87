# Writing large blocks past the page cache

At 280,000 transfers a second a block has 36 MB. A buffered write allocates a page for every 4 KiB, copies into it, and the log
then releases it after the fsync. A prototype with `O_DIRECT` had saved 0.4 µs of a transfer's 5.6.

| option | verdict |
|---|---|
| Pad every append to a sector, as the prototype did | A new format, and small appends would rewrite or waste a sector |
| **Write the aligned middle of a large append directly, and its two ends buffered** | The same bytes on disk, and the same recovery. No page is written both ways, so the two never conflict |

`cargo run -p tilbury-storage --example measure_storage`, alternately, three runs each, on ext4 and a busy shared machine.
Append and fsync of one block:

| block | buffered: median ms | direct: median ms | buffered: CPU ms | direct: CPU ms |
|--:|--:|--:|--:|--:|
| 1.2 MB | 2.6, 2.4, 4.2 | 3.6, 3.8, 8.8 | 1.3, 1.1, 1.3 | 1.2, 1.3, 1.3 |
| 3.6 MB | 13.9, 6.0, 7.7 | 10.5, 7.6, 11.3 | 8.0, 2.9, 4.2 | 2.5, 2.2, 2.1 |
| 20 MB | 31.3, 33.1, 30.0 | 35.5, 34.0, 38.2 | 25.2, 16.2, 17.6 | 9.7, 9.0, 10.2 |

I expected a shorter time as well, as in the prototype. Here it is 1 to 8 ms *longer* at 20 MB, and the gain is only CPU: 0.07 to
0.14 µs per transfer of 180 bytes. The log already released its pages, which may have taken the rest of the prototype's gain. The
write overlaps the block's execution, which takes longer, so the CPU time decides. My first threshold of 1 MiB cost time and
saved nothing, so I chose 4 MiB. It is 1 MiB again since batches are
[written on arrival](slot-critical-path.md#writes) without an fsync: a buffered write would leave all of them to the fsync before the vote.
