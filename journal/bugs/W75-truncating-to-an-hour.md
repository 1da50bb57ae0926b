# W75: `DATE_TRUNC` to an hour, a minute or a second was refused

**How it showed.** `judge random --class schemas` met "truncating to 'hour' is not supported", though docs/sql.md lists the function.

**Cause.** It knew only the units of a date.

**Fix.** It takes off what is left of the time of day.

**Test.** `judge/tests/numbers/extremes.sql`.

**Cost.** None.
