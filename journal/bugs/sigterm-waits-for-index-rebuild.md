# SIGTERM waited for the rebuild of a gateway's receipt index

- **Found by:** the project's own records, as a lead.
- **Symptom:** A gateway that was opening its receipt store ignored SIGTERM and SIGINT until that had ended.
- **Cause:** The signal handlers were installed before `Gateway::open`, and read only after it. That call rebuilds a missing index
  from every stored receipt.
- **Fix:** The store opens on another thread, and a signal ends the process meanwhile. The index already survives a crash at any
  point of a rebuild.
- **Cost:** None.
- **Test:** `gateway_stops_while_it_opens_its_receipt_store`.
