# W32. A reference table's `INSERT` dropped casts and `ON CONFLICT`

**How it showed.** `1.26::numeric(3,1)` stayed 1.26, `007` in a text column stayed `007`, and a repeated key stayed twice.

**Cause.** Only the literals' spellings were read.

**Fix.** Casts are applied (`schema/src/constant.rs`), and so is `ON CONFLICT DO NOTHING`. Any other clause that could change a row is
refused.

**Test.** The tests in `schema/src/reference.rs`.

**Cost.** A schema with `ON CONFLICT DO UPDATE`, `LIMIT`, or a cast that we cannot work out, is refused, even if an earlier release took it.
