# Setting a retention limit turned the default archive off

**Found by.** Model testers who wrote none of the product: `runbook/full_disk_procedure_disables_archive`.

**How it showed.** After the runbook's remedy for a full disk, archived payments got `not_found`, and uploads stopped without an alert.

**Cause.** The presence of `max_receipt_bytes` decided at every start whether the default archive was used.

**Fix.** The limits decide only whether it is created. An existing `archive/` stays in use.

**Cost.** To stop using it, an operator must move it away.

**Test.** `retention_limit_keeps_an_existing_default_archive`.
