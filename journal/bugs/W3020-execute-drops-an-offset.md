# W3020 (open). EXECUTE drops the offset of a timestamptz

- **Found by.** A model that tested the shell and the proxy.
- **How it showed.** A count was 14 for 9.
- **Cause.** The value was cast to `timestamp` unchecked, and a type's name was cut at its parenthesis.
- **Proposed fix, not tried.** Send the value through `Parameter::literal`.
- **Test.** None in the project yet.
