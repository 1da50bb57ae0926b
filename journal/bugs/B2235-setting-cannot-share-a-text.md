# B2235. A setting could not share a text with its query in most clients

- **Found by.** A model's review of the clients.
- **How it showed.** `SET snapshot = 1; SELECT ...` failed in pandas and asyncpg, and any such setting in ADBC.
- **Cause.** `snapshot` was not among the settings that join their query. A `COPY` was split at the semicolon in its parentheses.
- **Fix.** Both are one command, which is described under its own settings.
- **Test.** `postgres::an_insert_types_its_parameters_and_a_setting_shares_its_text_in_every_driver`.
