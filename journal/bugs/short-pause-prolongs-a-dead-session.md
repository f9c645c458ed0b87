# A short pause prolonged a dead session, and two copies signed

- **Found by:** a model tester of the fixes to the node.
- **Symptom:** A standby with a running copy was paused for 2.4 s before its handoff, and two of its links failed during the pause.
  Both copies were ready in 7 of 8 runs, and the validator was slashed in 3.
- **Cause:** Silence counted from the time at which a frame was read. Frames that were buffered during the pause restarted the 3 s
  timeout, while a seat [holds back](copy-signs-after-a-one-sided-reset.md) for only 3.2 s.
- **Fix:** A frame is dated to the last periodic check but one before its read. The sockets were drained after that check.
- **Cost:** A session ends up to 200 ms sooner, so a pause of about 2.5 s or more can end the sessions of a healthy process.
- **Limit:** As with any lease, a process can be paused between its check and its signature, and after a pause it can handle
  a timer just before the end of a session. Silence is also not counted while
  the node itself has stopped reading. That takes 2 MiB of one peer's unprocessed consensus messages, or a burst of 2,000 frames,
  and an honest seat sends neither within the 3 s after which a stalled signer is suspended. This is by reading.
- **Test:** `frames_that_were_buffered_during_a_pause_do_not_prolong_a_session`. Without the fix, its session ends at 6.4 s instead of 4 s.
- **Rejected:** Suspending the signer after shorter pauses. The threshold would have to be about 200 ms, which a busy machine exceeds often.
