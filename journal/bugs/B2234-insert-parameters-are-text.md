# B2234. asyncpg could not insert a number

- **Found by.** A model's review of the clients.
- **How it showed.** The driver expected a string.
- **Cause.** The parameters of `VALUES` were typed without their table.
- **Fix.** They are typed from the list that is cast to the table's columns.
- **Test.** `postgres::an_insert_types_its_parameters_and_a_setting_shares_its_text_in_every_driver`.
