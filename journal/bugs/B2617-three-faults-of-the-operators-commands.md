# B2617. Three small faults of the operators' commands

- **Found by** a model's review of earlier leads.
- **How it showed.** `backup` took a folder that had other files, and exited 3 for a bucket with a prefix. New settings forgot `--vocabularies`.
- **Cause.** Only folders showed a location to be in use. A whole path passed for a bucket's name. The setting was not among those that are carried over.
- **Fix.** `backup` refuses both with exit 2, as `--store` does a prefix, and the setting is carried over. A folder that is refused has still been closed to other accounts.
- **Test.** `a_backup_refuses_a_folder_with_other_files`, `new_settings_keep_the_folder_of_vocabularies` and `what_looks_like_an_address_is_no_folder`.
