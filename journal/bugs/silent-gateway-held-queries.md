# A silent gateway held each query for 5 s

- **Found by:** a model tester who wrote none of the product; repro/open/record, `silent_spare_gateway_delays_captures` and
  `payer_waits_5_s_for_silent_gateway`.
- **Symptom:** A paused second gateway made each capture take 11 s. A paused first one delayed each `transfer` by 5 s, not the documented
  1.5 s.
- **Cause:** Searches asked every gateway in turn, and every request had only the response timeout.
- **Fix:** A search starts at the next gateway after any answer or 1.5 s, and a check before a submission ends at the first complete denial.
  Other requests leave a gateway after 1.5 s only if it ignores a status request too while another answers. A plain shorter timeout would
  have failed slow links, and gateways that wait for an anchor or read the archive.
- **Cost:** A status request to each gateway for a request that takes over 0.75 s. On a loaded machine, the cases measured 2.9 to 3.0 s for
  a capture, and 2.4 to 3.1 s for a transfer.
- **Test:** `silent_gateway_holds_no_query_and_no_check_before_a_submission`.
