# S2304. `PGSSLMODE` was ignored

**Found by** a model's review of hospitals' files.

**How it showed.** Rows came over a plain link from a server that `psql` refused.

**Cause.** Of libpq's variables only the password was read.

**Fix.** The URL, the variables and the files in `~/.postgresql` make one set of settings. Each is heeded or refused.

**Test.** `nothing_is_sent_in_the_clear_if_any_setting_asks_for_tls` in `client/src/files/postgresql/tests.rs`.
