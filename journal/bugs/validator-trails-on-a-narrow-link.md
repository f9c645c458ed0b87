# A paused validator on a narrow link sometimes trails for 16 to 19 s (open)

- **Setup:** 4 seats on the reference network carry 3,000 transfers/s, and 30,000/s for 30 s. One has 100 Mbit/s (`limit_download`), and is paused for 5 s,
  2 s into the burst. The measure is how long it stays more than 3 blocks behind. The limit is 12 s.
- **Symptom:** A regression of the pipelined catch-up. It has two modes:

  | commit | runs | seconds |
  |---|--:|---|
  | e9de842 | 8 | 7.0 to 9.2 |
  | b22a8fe and d15afc3 | 6 | 6.0 to 7.7 |
  | b22a8fe and d15afc3 | 3 | 16.0, 16.1, 18.9 |

  One slow run had the machine to itself. Most others ran 8 or 12 at once on 32 cores.
- **What the logs show:** The first two ranges of four blocks are requested together. The third follows after 3.4 s in a fast run, and after 6.4 s in a slow one.
  The node is then 15 blocks behind, where e9de842 never exceeds 10, and later ranges stay slow.
- **Tried, one run each:** One range at a time took 14.0 and 15.1 s, so the pipeline cannot simply go. No request for blocks above the target, and no batches with
  the first request, each took 6.0 s, which says nothing about a mode that occurs in a third of the runs.
- **Untested guesses:** Hedges duplicate the second range, which queues behind the first. Or a node that far behind discards gossiped batches, and must download them again.
- **Test:** None yet.
