# S1480. A partition took the place of a pattern's `sensitive`

A model's review found it by reading, before it was released. With `COMMENT ON COLUMN "*".ward IS 'trefoil: sensitive'`, a
`'trefoil: partition'` on one table's `ward` made that column undeclared in every table, with no message. Self-service could then read it, and its counts became public.

Patterns took every word but `ordinary` for a restriction that replaces theirs. Partitions, which were built at the same time, use the same prefix and say nothing of privacy.
Their comments are now kept apart, so the schema is refused as it is without patterns. No schema in this repository had both.

Test: `a_partition_takes_the_place_of_no_pattern` in `schema/src/alter/tests.rs`.
