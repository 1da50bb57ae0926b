# X2603. On a slow etcd a coordinator never started

- **Found by** a model's review of failing stores and catalogs.
- **How it showed.** With 1,800 records and 200 ms to etcd, every start failed on a compacted revision.
- **Cause.** A listing read 15 values at a time, all at one revision, and revisions are kept for 10 to 20 s.
- **Fix.** It lists the keys with their revisions first, and reads up to 16 pages of small values at once. After a compaction it lists the keys anew, and keeps each value that has not been written since. So the result is still of one moment, whichever process compacts.
- **Test.** `a_listing_of_etcd_outlasts_compactions_and_is_still_of_one_moment`.
- **Cost.** One more call for a listing of over 15 cells.
