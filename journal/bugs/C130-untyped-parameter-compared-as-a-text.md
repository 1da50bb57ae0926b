# C130. An untyped parameter was still compared as a text

**How it showed.** With 5 and 10 sent as R sends them, `n < $2 AND $1 BETWEEN 0 AND $2` found no row, since `'5'` is after `'10'`. So did
`n <= $1 AND $1 < ('10')`, and the same with `E'10'`, `IN` or `IS DISTINCT FROM`.

**Cause.** C100 let a parameter pass if it was only compared, and looked for an untyped constant only in the one token beside the operator. And the
subject of a `BETWEEN` stands in two comparisons, even if it is written once.

**Fix.** A place passes only in a listed form, with an operand that has a type. All others are put to the planner. An untyped subject of a `BETWEEN`
whose lower bound alone has a type is refused.

**Test.** `a_parameter_with_no_type_is_not_compared_as_a_text_with_another` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** `$1 BETWEEN day AND $2` needs a cast, even where the order of the texts happened to be right.

C204 has since replaced this fix, and its refusals.
