# C131. `DATE($1)` ignored a zone

**How it showed.** With an untyped `2021-03-09 23:00:00-08`, `DATE($1)` was March 9, where PostgreSQL has March 10.

**Cause.** Since C102 a date may have an offset, which is ignored. PostgreSQL does so for `DATE` of a literal, but takes a parameter there for a time
with a zone.

**Fix.** It is refused, as it was before C102.

**Test.** `the_date_of_a_parameter_does_not_ignore_its_zone` in `trefoil/tests/postgres.rs`, against PostgreSQL.
