# A ceremony with 100 million balances

## Problem

The balances file was read as a payment file, which has at most 500,000 rows and 256 MiB. `assemble` and `export` also built each output file in memory.

## Options

| option | verdict |
|---|---|
| A second, strict CSV reader for large files | One file could then mean different things at different sizes |
| Parse each section as a file of its own | The decimal separator and the totals belong to the whole file |
| **Two passes over sections of 1 MiB, in parallel, with the payment file's parser** | Chosen. The first pass merges the conventions, and the totals are summed in order |
| An external sort | Not built. The sorted balances take 48 bytes each, and a machine that runs the node has that memory |

## Measurements

One run each with 100 million rows (7 GB, in tmpfs), on 4 pinned cores of a shared AMD EPYC VM at a load average of about 100.

| command | time | CPU | peak memory |
|---|--:|--:|--:|
| `genesis register` | 132 s | 301 s | 4,948 MiB |
| `genesis assemble` | 199 s | 374 s | 16,943 MiB |
| `genesis verify` | 31 s | 65 s | 17,091 MiB |

The last two build the ledger, as every node will. `genesis export` was not measured at this size.

The first version took about 8 µs per row. Over half of that was splitting the table of currency symbols again for every amount, and parsing an address also encoded it again to check its padding.
Without both, a row takes 3 µs.
