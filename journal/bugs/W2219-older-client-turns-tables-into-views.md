# W2219. An earlier client turned saved tables into views of the newest rows

- **Found by.** A model's review of the clients.
- **How it showed.** After one `CREATE VIEW` by e31de846, a table of 3 rows counted 6.
- **Cause.** A client that writes `views.json` drops the fields that it does not know.
- **Fix.** A table is now written in a form that such a client fails on before it writes ([B3225](B3225-no-client-after-going-back.md)). A table that has already been stripped is refused.
- **Test.** `transactions::an_earlier_release_s_notes_are_read_and_stay_open_to_the_last_release`.
