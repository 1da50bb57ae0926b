# X2118. On SeaweedFS, `--wait` took minutes or never ended

- **Found by.** A model's review of the ledger.
- **How it showed.** Two rows took over two minutes.
- **Cause.** That server lists emptied folders, and the proof took a folder's name for shares.
- **Fix.** It looks for files.
- **Test.** `an_erasure_is_judged_by_files_and_not_by_the_names_of_folders` in `coordinator/src/ledger/tests/erasure.rs`.
