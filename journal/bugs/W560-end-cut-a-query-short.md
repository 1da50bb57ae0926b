# W560. All that followed a spare `END` was left unread

**How it showed.** `... WHERE CASE WHEN f THEN true END END AND id > 5` was answered without its last condition. PostgreSQL rejects that; but it takes `end` for an alias in
`SELECT 1 end UNION SELECT 2`, of which we gave only the first row.

**Cause.** The parser ends a list of statements at `END`, and says nothing of the rest.

**Fix.** A query must end where its text does (`query_of`, in `sql/src/lib.rs`).

**Test.** `judge/tests/behaviour/slips.slt`, against PostgreSQL.

**Cost.** The alias `end` needs `AS`.
