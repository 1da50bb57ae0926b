# B3542. The warehouse's verifier took two odd roots

**Found by** a model's test of the fixes.

**How it showed.** A root with `CN=` inside another attribute passed for that host. So did one that was meant only for clients.

**Cause.** The fix of B3344 split the printed subject at commas, and read no purposes.

**Fix.** It reads the attribute, and the purposes. It stays stricter than `psql` for certificates of version 1, and for a common name beside other names.

**Test.** `a_self_signed_certificate_serves_just_if_it_is_a_root_and_has_the_name_and_the_date`, for the name.
