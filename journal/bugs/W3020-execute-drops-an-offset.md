# W3020. EXECUTE drops the offset of a timestamptz

- **Found by.** A model that tested the shell and the proxy.
- **How it showed.** A count was 14 for 9.
- **Cause.** The value was cast to `timestamp` unchecked, and a type's name was cut at its parenthesis.
- **Fix.** It goes the way of a bound parameter.
- **Test.** `postgres::a_date_or_an_instant_that_the_proxy_writes_keeps_its_meaning`.
