# B2612. `log resolve` skipped a page that it could not read

- **Found by** a model's review of failing stores and catalogs.
- **How it showed.** It exited 0, and the fork was back at the next start.
- **Cause.** A failed read gave an empty page. Likewise an entry that could not be read was deleted, with no copy set aside.
- **Fix.** Both now fail the command, which can be run again. Readers that have another copy still pass over such a page.
- **Test.** `dropping_entries_fails_while_a_copy_of_them_cannot_be_read`.
