# Diagnostics, alerts and safe defaults

Model testers ran incidents and containers, and compared what the programs said with the cause.

| fault | options | choice |
|---|---|---|
| A bridge did not print that it could not write its marker. Only three commands had a log, and that started after the database was open | return warnings as values; a log in `main` | `main`. Its thread blocks all signals, or it would take the SIGTSTP that `invoice` waits for |
| `transfer --timeout-s 5` waited silently for a suspended command's lock | a timeout parameter in every store; one per process | One per process, for file locks and SQLite's. It limits each wait, not their sum |
| SQLite failed on a read-only root after a few thousand payments | `SQLITE_TMPDIR` beside the database; `temp_store = memory` | Memory. The variable is global to the process, and one process has several databases |
| As PID 1, a command without a handler ignored SIGTERM | a default handler; run as a child | A child. Tokio chains to an earlier handler, so a default one would preempt each orderly stop |
| At another chain's gateway, a terminal alternated `subscribed` and "invalid proof" | ask for the status after a bad proof; a header in the handshake | The header: no request, and no false `subscribed`. A polling client asks for the status once |
| Two seats with a 400 ms fsync were flagged in 8 to 24 of 60 samples, and the alert needs half | a lower threshold; hold `late` for 10 s | Hold it, which also fixes `tilbury seats`. At first `yielding` still replaced `late`, which split one seat's samples 32 to 25, so both now appear |
| `checkpoint_age_ratio` was 0.22 while new terminals could not start, because it followed any operator's newest file | the oldest file; a series per operator | A series per operator, so that the alert names it and an unused one can be silenced |
| systemd's start limit counts manual starts | raise it; remove it | Remove it. Any limit stops a healthy node at some point, and `TilburyNodeDown` reports a failing one |
| Receipts had no size limit: at 30,000 transfers/s they fill 1.5 TB in 2.8 days (calculated) | a constant; a share of the disk; a share of the free space plus the receipts | The last, 55%, and never below the stored log. The others would delete receipts at an upgrade, and a share of the free space alone would grow with each restart |

The size limit is measured at start, so other programs can still fill the disk later.

## The status page

At 250 kbit/s, the 540 KB verifier needs 17 s, and its download restarted after 15 s. The gateway now compresses the page's files, once each:
a compression layer would repeat that for every request, on the threads that push payments. Compression alone would move the failure to
slower links, so the download also has 10 minutes, and ends earlier only after 5 s of silence. The page tells an offline device and a rate limit
from a dead gateway, and its notice stays in view.
