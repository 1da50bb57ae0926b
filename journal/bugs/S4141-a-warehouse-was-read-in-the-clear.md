# S4141. `--postgresql` read a remote server in the clear

**Found by** a model that compared the code with PostgreSQL's manual.

**How it showed.** If a server offered no TLS, or somebody on the way said so, the rows and the password crossed the network unencrypted.

**Cause.** The default was libpq's, `sslmode=prefer`.

**Fix.** TLS is required unless all hosts are this machine, or `sslmode` is `disable`. `prefer` and `allow` do not lift that, since a shell's profile may have set them long ago.

**Test.** `only_sslmode_disable_lets_rows_leave_another_machine_in_the_clear` in `client/src/files/postgresql/tls_tests.rs`.
