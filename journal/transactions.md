# Transactions on saved tables

**Problem.** Each statement wrote `views.json` at once, and a list in memory could undo it. Whatever lost that list, or changed the file meanwhile, left half a transaction for good (L2201, L2202, L2206).

**Options.** None was timed.

- Call the rollback at every exit. That covers neither a kill nor a full disk, and others still build on uncommitted rows.
- An undo log on disk. It needs recovery, and a lock that lasts as long as a transaction.
- Lock the table until the commit, as PostgreSQL does. A notebook's idle transaction would then stop every terminal.
- **Keep the changes in memory, and compare at the commit.** Chosen: one rename commits, and a rollback writes nothing.

**Invariant.** A session changes the file only in `Views::commit`. Under the folder's lock it checks that each changed name still is what the transaction first found, and that no view breaks. Otherwise it gives 40001.
Shares and leases are given up only between transactions, by what is committed. That deletes nothing new, and does so later than before.

**Cost.** Two transactions that insert into one table conflict, where PostgreSQL takes both.

## Readable tables

The client refuses what it can know: the length of the text, and errors in constants, for which it runs the parties' circuit in the clear. That is one more planning for each `INSERT` of constants.
To try each statement on the secret rows would be a charged query, and would disclose whether a row fails. So the table keeps the way back, and `REVERT TABLE` takes it.
A table's earlier state inside its own text has no `max_rows`: its shares are deleted anyway, and each level had to be stored in turn.
