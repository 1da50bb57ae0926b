# X2227. A long `COPY` that lacked a parenthesis killed the proxy

- **Found by.** A model's review of the clients.
- **How it showed.** The stack overflowed, and every connection ended.
- **Cause.** With no closing parenthesis to cut the query at, the proxy parsed the whole text itself.
- **Fix.** Such a text is refused unparsed.
- **Test.** `postgres::a_long_copy_that_lacks_a_parenthesis_is_refused`.
