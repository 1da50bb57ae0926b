# W5550. A stale export counted twice under another enrolment

- **Found by** a model that tested the operators' tools.
- **How it showed.** A hospital enrolled again, and sent Monday's file on Tuesday. It exited 0, with 200 rows for 100.
- **Cause.** A batch's MACs are under its profile's key, and a batch that could not be compared was taken to differ.
- **Fix.** In part. An upload exits 2 if a table's last batch cannot be compared and has the same padded size, unless the table has a unique key, which the parties check. **An older file of another enrolment still passes.** To refuse beside every such batch would put `--allow-duplicates` in the nightly command for 400 nights. A full fix needs a secret that all enrolments share, such as a hash of one value from each party. Whoever once had a profile would keep that after the key is replaced, and with one party could test guesses at later files, so it needs an argument that has not been made.
- **Weighed, and not built.** The token key is such a secret, but other hospitals have it too, and many networks have none. A secret for each batch, from three values that the parties derive from its nonce, would give a thief nothing about later files. But those values would have to outlast the parties' disks and keys, and it would help no batch that is stored already.
- **Test.** `the_last_export_of_another_enrolment_is_not_taken_again_unasked`, and `known_issue_an_older_export_of_another_enrolment_is_taken_again`.
