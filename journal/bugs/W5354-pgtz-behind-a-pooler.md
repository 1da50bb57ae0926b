# W5354. `PGTZ` was refused or lost behind PgBouncer

- **Found by** a model's test of hospitals' files.
- **How it showed.** The upload exited 3, or stored the next day's date.
- **Cause.** The variable travelled in the startup parameter `options`.
- **Fix.** `PGTZ` and `PGDATESTYLE` are set within the transaction.
- **Test.** `the_zone_and_the_order_of_dates_are_those_of_psql`.
