# B2126. A restore as root left a store that the node could not open

**Found by** a model's review of backups.

**How it showed.** `restore` exited 0, and the node's account was denied its own folders.

**Cause.** New folders are private to whoever makes them.

**Fix.** Root is refused where the folder, or the one above it, is another account's. The manual says how to run the command as the nodes' account. Giving the shares to that folder's owner unasked could disclose them.

**Test.** `nothing_is_restored_into_another_account_s_folder`, beside the command.
