# C101. The bytes of an untyped parameter were read as a text

**How it showed.** `SELECT $1 + 0` with the four bytes of 825373492 gave 1234.

**Cause.** Whatever had no known binary form was taken for UTF-8.

**Fix.** A parameter in binary must have a declared type.

**Test.** `a_parameter_with_no_type_is_not_guessed_from_its_bytes` in `trefoil/tests/postgres.rs`.

**Cost.** A driver that sends untyped texts in binary must declare them.
