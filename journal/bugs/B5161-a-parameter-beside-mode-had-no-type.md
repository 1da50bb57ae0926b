# B5161. A parameter beside `MODE`, `ARG_MIN` or `ARG_MAX` had no type

- **Found by** a model that tested the clients.
- **How it showed.** asyncpg refused to send a number for `HAVING MODE() ... = $1`.
- **Cause.** The walk that types parameters asked the code of plain aggregates, which these three do not use.
- **Fix.** Each has the type of its first argument (`sql/src/convert/stand_ins.rs`).
- **Test.** `parse::a_parameter_beside_a_picked_value_has_its_type` in `crates/sql`.
