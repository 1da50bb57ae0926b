# S23. A folder store could be read by every account

**How it showed.** Under umask 022 the shares had mode 644, in folders of mode 755.

**Cause.** The folders were made with the default mode.

**Fix.** A new store or catalog gets mode 700. One that exists loses its rights for others, and keeps those of its group.

**Test.** `other_accounts_cannot_enter_a_store_or_a_catalog` in `store/tests/catalog_in_a_folder.rs`.
