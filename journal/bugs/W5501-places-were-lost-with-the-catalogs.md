# W5501 (open in part). The places of changes were lost with the three catalogs

- **Found by** a model that read the ledger, and shown by another.
- **How it showed.** An upload was paused, a refresh went in, and all three parties lost their catalogs. The upload then went on, and the table had 119,900 rows in place of 60,000.
- **Cause.** Only the catalogs had the last places. The log, which comes back, has none.
- **Fix.** The last places are in the store too, before a receipt is given. And in case all three parties replace their disks in turn, each offer names the hospital's last change at the command's start. A party that knows no place of a refresh refuses an upload if the log has a refresh after that change.
- **Cost.** A receipt waits for one more small write to the catalog and to the store.
- **What stays.** If every party loses both its disks between a command's first try and its repeat, an upload that a correction has overtaken goes in after it. To know that, the log would need the places, which is a new stored format. `known_issue_an_upload_passes_a_later_correction_after_all_disks_were_replaced` shows it.
- **Tests.** `one_party_that_has_kept_its_store_gets_an_overtaken_upload_refused` and `no_repeat_passes_a_refresh_or_undoes_a_change_after_all_disks_were_replaced`.
