# The archive on object storage

## Problem

Payment records must stay provable for five years. A gateway kept 21 days of receipts and one day of blocks, and a node with `storage.archive`
needs the whole chain on one disk. Five years at 5,000 transfers/s are 790 billion receipts in 210 million blocks. A client names only an ID or
a stream position, never a height, and expects the proof within 1 s.

## Layout

Only the chosen one was built. The others' figures are calculated.

| option | result |
|---|---|
| Copy the sealed files, as PostgreSQL's `archive_command` does | Their boundaries, offsets and index secret differ between gateways, so two uploaders store everything twice, and neither can fill the other's gap. The local formats would be frozen for five years. |
| One index or Bloom filter per segment | 3.3 million reads per look-up, or 1 TB of filters for the IDs alone. |
| An external database as the index | Another replicated system to run for five years, and to keep consistent with the bucket. |
| One merged index object per 36 days | About 380 GB, written in one multipart upload that no other process can resume. |
| One object per block | No manifest, but an idle chain writes 230,000 files a day to a local directory. |
| Fixed spans of heights, with an index that is sharded 16 times more at each merge | Chosen. Every shard has about 6 MB, so a merge is a list of independent steps in memory, and its progress is the set of existing objects. |

- An entry has 8 bytes, against 16 locally: each level's shard number holds the 4 key bits that the height gains. With 48-bit keys and
  2.4 trillion entries, one look-up in 120 reads a group in vain. The key is an unkeyed SHA-256, since uploaders share no secret.
- Merged indexes do not replace their inputs. That costs up to 96 of 435 bytes per transfer. In return no reader races a deletion, the key needs no
  permission to delete, and a damaged merge can be repeated.
- Finality certificates are left out, because nodes hold different ones and uploaders must write equal bytes. Parent hashes lead to any later certificate.
- Parts have 4 MiB for the reason in [receipt-index.md](receipt-index.md): a large fsync on the node's disk delays its own.
- Only gateways upload. Validators have no receipts, and should have no bucket credentials.

## A failure must not look like a miss

A Merkle path shows that a receipt is right, but nothing in a header shows that an index is complete. So each bucket's checksum covers its position and
the hash of its span's last block, which the reader supplies. A test flips a bit in every byte that a look-up can read.

The first version trusted each listing for as long as the process ran. After a restart, an unmounted directory then listed as an empty archive,
and executed payments got `not_found`. No stateless check tells that from a new bucket, so a gateway stores the spans that it has seen.

A client that polls for a new payment asks for an unknown ID, which looks like a five-year-old one. Answering `unknown` without the archive would be
false, and waiting for the archive would delay the payment. So the search races the new blocks, and misses are cached. Idempotency keys are looked up
before paying, so they search only the 15 days in which one can be in force, which a gateway normally has on disk.

## The default directory

An unbounded default would fill the disk that the receipt limit protects. One that deleted its oldest objects would be no archive. So it stops at a tenth of the space
and raises an alert. A full directory also releases the hold on pruning: otherwise a small disk would keep 64 GiB of blocks instead of one day's.
A configuration with an explicit receipt limit gets no default archive, because its operator has said what that disk may keep.

## What stays

The importer still fills the last incomplete segment, and all gaps of gateways without a shared bucket, which is the default. `gateway.archive` and
`storage.archive` are released settings whose stores must stay readable, and only the latter serves old blocks and terms to peers.

## Measurements

`docs/archive.md` has the figures. All are single runs at a load average of about 120 on 32 cores, and the look-ups used a build at optimization level 1.
The five-year search has 110 real shards of 720,000 entries, which are the ones that one key reads. Its 220 requests shared two cores with the server. A remote
bucket adds four round trips, which a test counts in virtual time. No real cloud was measured.

- Wrong guess: searches and proofs by ID first ran at a low priority. On saturated cores, a proof from two segments took p50 524 ms and at most 1,258 ms. At the normal
  priority, with one thread as the bound, a proof from one segment took p50 5 ms and at most 12 ms. The other load on those cores was not controlled.
- 500 connections that asked one of two gateways for random unknown IDs got 589 answers per second. At 50 transfers/s, the p99 of submit to verified was
  1,560 ms during that, and 1,534 ms before.
- Two uploaders raced for every object, and created 116 and 37 MB of them. Both still send every byte, so the manual advises two or three.
