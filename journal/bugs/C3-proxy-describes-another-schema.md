# C3. The proxy gave values under other columns' names and types

**How it showed.** After two columns were swapped, or on a kept snapshot, systolic and diastolic pressures changed places.

**Cause.** The proxy described by the schema that it had at its start. The rows came from the snapshot's own, and nothing compared the two.

**Fix.** It asks the parties for the schema of the snapshot that will be read, and believes what two say. The answer is compared with the description,
as in C1, which also covers a change between the two. `EXPLAIN` and the catalog follow `SET snapshot` too.

**Test.** `parameters_and_types_are_as_in_postgresql_across_a_change_of_the_schema` in `trefoil/tests/postgres.rs`.

**Cost.** A description asks the parties, which takes a connection and two round trips. `schema::Request` has a new variant.
