# C27. A damaged year was stored

**How it showed.** Among 12,000 random and damaged CSV files, `+020-02-29` was stored as a day of the year 20. PostgreSQL refuses it.

**Cause.** The library reads past a sign, or a space, within a date.

**Fix.** A date has only digits and hyphens.

**Test.** `nothing_is_rounded_or_guessed` in `schema/src/datum.rs`.
