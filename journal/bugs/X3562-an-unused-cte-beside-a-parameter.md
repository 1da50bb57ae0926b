# X3562. An unused CTE beside an untyped parameter was a fault

**Found by** a model's review of the fixes of SQL.

**How it showed.** The proxy answered `WITH x AS (SELECT 1) SELECT ... WHERE code = $1` with "a fault in Trefoil". So it did if a CTE hid a saved view.

**Cause.** The binder mentions an unused CTE in a condition, to have its types checked. The walk that types parameters met a table without an alias there, and panicked.

**Fix.** The walk passes over that condition. It has read the CTE at its definition.

**Test.** `a_parameter_is_typed_beside_an_unused_cte_and_in_one` in `sql/tests/parse.rs`.
