# B3761. Nothing said that a backup must be replaced after `--up-to`

- **Found by** a model's test of the operators' tools, by reading, and then shown on running nodes.
- **How it showed.** All three restored with `--up-to 1`, and a new snapshot 2 was made. One party's next backup exited 2, and kept the old snapshot 2. After a second disaster two backups printed the value 2, which gave a forked log.
  The fork was reported and no query was answered. Both backups still had snapshot 1.
- **Cause.** The manual's rule for N takes equal numbers for equal snapshots. Neither its steps nor `restore` told of the backup that has to follow.
- **Fix.** Both now ask for `backup --accept-loss`, and name the value that holds until then. The manual says how to get out of the fork.
- **Test.** `a_restore_that_gives_snapshots_up_says_how_to_replace_its_backup`.
- **Limit.** A restore never writes to its backup, so a backup that is not replaced still prints the old numbers.
