# L5547. A ready party lacked the records of its schemas

- **Found by** a model.
- **How it showed.** Each store in turn was emptied under running nodes, each once `status` allowed it. After a restart no party had the record of the schema, and no row could be read. A backup also passed over a damaged record that was newer than the last backup.
- **Cause.** `status` and the rebuild covered shares and results alone. Schemas, certified records and the audit log were repaired by timers of their own, of up to an hour.
- **Fixed.** `status`, the rebuild and the scrub go by [one inventory](../one-inventory.md). A backup fails without a needed schema or a page of the audit log.
- **Tests.** `a_party_that_is_called_ready_has_every_file_again`, `a_scrub_repairs_every_damaged_file` and `a_first_backup_fails_without_a_schema_or_a_page_of_the_audit_log`.
