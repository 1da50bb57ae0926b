# B3344. A warehouse's self-signed certificate was refused

**Found by** a model's test of the clients.

**How it showed.** `psql` connected with `sslrootcert=server.crt`, and `--postgresql` exited 2.

**Cause.** The web's rules take no authority's certificate for a server's, and ignore the common name.

**Fix.** A certificate that is itself a root needs no chain. Its dates and name are checked, and the handshake proves its key.

**Test.** `a_self_signed_certificate_serves_just_if_it_is_a_root_and_has_the_name_and_the_date`.
