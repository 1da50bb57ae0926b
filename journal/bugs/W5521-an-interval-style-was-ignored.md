# W5521. `SET intervalstyle = 'sql_standard'` was ignored

- **Found by** a model that tested the clients.
- **How it showed.** A count with `INTERVAL '-1 year 6 months'` was 6, where PostgreSQL gives 18.
- **Cause.** The setting passed for harmless, since no answer holds an interval. But that style also changes how one is read.
- **Fix.** Only the other three styles are taken, by `SET`, at the start and by `set_config`.
- **Test.** `postgres::the_style_that_reads_intervals_otherwise_is_refused`.
