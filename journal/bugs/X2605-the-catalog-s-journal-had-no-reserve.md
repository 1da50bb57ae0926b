# X2605. On a full disk a long text or a restart stopped all queries

- **Found by** a model's review of failing stores and catalogs.
- **How it showed.** After a text of 100 kB no query could be logged, and a coordinator that had been drained could not start.
- **Cause.** The embedded catalog kept its spare room inside its database. SQLite first writes to a journal, which could not grow, and which a clean end deletes.
- **Fix.** The catalog's folder has a file `journal-reserve`, like the store's reserve. An opening or a write that finds the disk full shortens it, and is tried again.
- **Test.** `a_catalog_on_a_full_disk_takes_a_long_text_and_outlasts_a_restart`.
- **Cost.** 4 MiB for each embedded catalog.
