# L2205. Confirmed deletions leave a table that no query can read

- **Found by.** A model's review of the clients.
- **How it showed.** A 16th deletion, one after an overflow, and one with a failing cast each spoiled the table.
- **Cause.** Each deletion nested a stored table, and no condition was tried.
- **Fix.** The earlier state is not stored. Constants are computed first. `REVERT TABLE` takes back the rest.
- **Test.** Three tests in `transactions.rs`.
