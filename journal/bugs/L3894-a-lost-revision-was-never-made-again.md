# L3894. A kept snapshot was lost with its revision

- **Found by** a model's test of the operators' tools.
- **How it showed.** Patients left a kept snapshot, all three backed up, and a query then had the revision made. Two parties were restored. No batch was lost, but the snapshot was "lost" for good, and backups exited 3.
- **Cause.** A revision was due only if the log had none.
- **Fix.** It is also due if the last one has lost a share, at this party or by the word of both others. A query on the lost one starts the work, and is then told the new number. Stores that are only not mounted start nothing.
- **Their backups** exited 3 until that query, which was part of U31. A party that finds a revision lost now asks for it itself, unless a batch is lost too.
- **Test.** `a_revision_that_two_parties_lose_is_made_again` in `trefoil/tests/rebuilds.rs`.
