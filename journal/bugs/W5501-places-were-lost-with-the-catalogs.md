# W5501. The places of changes were lost with the three catalogs

- **Found by** a model that read the ledger, and shown by another.
- **How it showed.** An upload was paused, a refresh went in, and all three parties lost their catalogs. The upload then went on, and the table had 119,900 rows in place of 60,000.
- **Cause.** Only the catalogs had the last places. The log, which comes back, has none.
- **Fix.** The last places are in the store too, before a receipt is given. A party that is rebuilt takes the lower of the other two's, before it is ready. For backups that are older than the log, each offer names the hospital's last change at the command's start. A party that knows no place of a refresh refuses an upload if the log has a refresh after that change.
- **Why the lower.** With the higher, a corrupt party could have an honest one refuse a change that it has signed, and show the entry afterwards.
- **Cost.** A receipt waits for one more small write to the catalog and to the store. A start asks both other parties once more.
- **Tests.** `one_party_that_has_kept_its_store_gets_an_overtaken_upload_refused` and `no_repeat_passes_a_later_change_after_all_disks_were_replaced`.
