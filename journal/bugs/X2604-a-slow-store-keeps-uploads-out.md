# X2604. On a slow store a large night or batch never went in

- **Found by** a model's review of failing stores and catalogs.
- **How it showed.** At 150 ms a request, the uploads of 80 hospitals exited 3, as did one batch of 80 objects.
- **Cause.** Folders were listed, and headers read, one after another within a call of 10 s. Each try began from nothing.
- **Fix.** Fifty such requests are made at once, so a night's folders take at most four rounds, or one sweep. What a batch lacks is found by one listing, and the headers of the rest are read in the background while the hospital asks again.
- **Test.** `a_slow_store_is_not_asked_about_one_batch_after_another`.
