# W300. An aggregate in a window that nothing uses did not group the rows

**How it showed.** `SELECT 1 FROM t WINDOW w AS (ORDER BY COUNT(*))` gave a row for each of `t`, where PostgreSQL gives one.

**Cause.** A named window was written out where it was used, and otherwise dropped.

**Fix.** The keys of such a window go with the first column, as arguments that nothing reads (`sql/src/bind/window.rs`). So they are typed, and their aggregates count.

**Test.** `judge/tests/behaviour/misread.slt`, against PostgreSQL.

**Cost.** None.
