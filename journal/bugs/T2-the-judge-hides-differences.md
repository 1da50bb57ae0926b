# T2: the judge hid differences

**Seen.** It passed any value under 1e-12, compared no names or types, and did not run a query on which PostgreSQL fails.

**Fix.** A `numeric` must have PostgreSQL's digits, all 38 that an answer holds. A float that is not whole may differ by 1e-12 of its size; and by 1e-12 more only
in a generated query that sums, since PostgreSQL leaves a residue of terms that cancel. Names and types are
compared. An answer where PostgreSQL has an error is wrong, unless that error is an overflow or a missing function. The generator makes fractions as keys and in comparisons.

That showed one more bug, W40: an average or a quotient was described as `double precision`, also to clients of the proxy. It is now `numeric` (`Kind::Numeric`).

**Test.** Every test of the judge. With the stricter one, those of `numbers.rs` fail on the old arithmetic.
