# B4142. `--postgresql` refused what `psql` takes

**Found by** a model that followed PostgreSQL's manual.

**How it showed.** Certificates of version 1 failed, for servers and clients, and so did a server's with only a common name. The easy way round was to turn TLS off. `hostaddr` without `host` failed under TLS, `sslnegotiation=direct` named no protocol, and an offset such as `+01:19:32` was no time. A misspelt lowest version of TLS, and any highest one, were ignored.

**Cause.** The library checks by the web's rules, and [B3344](B3344-a-self-signed-warehouse-was-refused.md) had added only one exception.

**Fix.** The last certificate of a chain is restated in the web's form, and the library checks that, with the issuer's signature on the original. The exception, with its own checks of dates, names and purposes, is gone. A certificate that is among the roots but is not signed by one is now refused, as by `psql`.

| other way | why not |
| --- | --- |
| the system's OpenSSL | It would delete 130 lines. But the archive's binary would need one version of a shared library, and `deny.toml` keeps to one TLS that must be reviewed. |
| OpenSSL built from source | It needs Perl, lengthens every clean build, and `scripts/release` would have to keep its folders out of the binary. This was not measured. |
| an own walk along the chain | It would have had to check constraints on names and lengths itself. |

**Test.** `client/src/files/postgresql/tls_tests.rs`, and `an_offset_may_have_seconds`.

**Left.** Without a root, `psql` takes any certificate under `sslmode=require`, and any name under `verify-ca`. Trefoil checks both on purpose.
