# L3770. A stale update passed after a change of key, and took other rows out

- **Found by** a model's test of the fix of B3125, which caused it.
- **How it showed.** The key went from two columns to one. Monday's update came again, exited 0, and took out the other rows with its shorter key.
- **Cause.** The mark of a harmless repeat covered the rows, and not the key by which they had been applied.
- **Fix.** It covers the names of the key's columns.
- **Test.** `an_unchanged_update_is_stale_once_the_key_has_changed`.
