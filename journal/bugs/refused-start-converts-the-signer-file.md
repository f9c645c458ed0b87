# A refused start converted the signer file of 0.1.0

- **Found by:** a model tester of the operator's tools, in the code.
- **Symptom:** A validator that exited because of a wrong `[sync]` section or an unusable store had already converted its signer file,
  which 0.1.0 then could not read.
- **Cause:** Reading the file also wrote it, and it is read first, because it can refuse the upgrade itself.
- **Fix:** The first read changes nothing. The node writes the file once its ledger has loaded, before consensus starts.
- **Cost:** An unwritable signer file is reported after the load.
- **Limit:** A validator with a `[gateway]` section binds that port during the load, so the write can precede that refusal.
- **Test:** `refused_start_does_not_convert_the_signer_file`.
