# W2219. An earlier client turned saved tables into views of the newest rows

- **Found by.** A model's review of the clients.
- **How it showed.** After one `CREATE VIEW` by e31de846, a table of 3 rows counted 6.
- **Cause.** A client that writes `views.json` drops the fields that it does not know.
- **Fix.** The file now begins with the name of its format, which earlier clients fail on before they write. A table that has already been stripped is refused.
- **Test.** `transactions::an_earlier_release_s_notes_are_read_and_then_closed_to_it`.
