# W303. `TO_DATE` misread a format of mixed case, and a tab

**How it showed.** `TO_DATE('2020-02-03', 'YYYY-Mm-DD')` was the 3rd of February, and is the 3rd of January in PostgreSQL. `2020<tab>101` as `YYYYMMDD` was January for October.

**Cause.** The format was put in upper case. And only the space was known to shift the later parts.

**Fix.** Each part of a format must have one case. Any white space among the digits is an error.

**Test.** `judge/tests/behaviour/misread.slt`, against PostgreSQL; `a_date_with_a_tab_among_its_digits_is_an_error`, in `behaviour.rs`.

**Cost.** Five more replacements in a text that has no separators.
