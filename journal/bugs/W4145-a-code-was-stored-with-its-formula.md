# W4145. A code was stored with its spreadsheet's guard

**Found by** a model's variants of hospitals' files.

**How it showed.** `"=""0389"""` was stored as `="0389"`, and matched no code. So were `'0389`, and a tab before a code in a column that also had phrases.

**Cause.** Only identifiers under `--token-key` were looked at for such forms.

**Fix.** Every value that is read, in any format and for any action, is refused if it looks guarded. `--text-guard` removes one named form, or keeps them all. In a text that is no key, an apostrophe or an invisible character is in doubt only before a code, a number or a sign, or if all of a column's texts have the apostrophe. So `'t Hart` and `'90s` need no option.

**Test.** `client/src/files/dialect_tests/spreadsheets.rs`.

**Left.** A word such as `'female` is taken as it is if it is its column's only text, or stands beside unguarded ones, since names begin so too.

**Other variants.** Of 74 variants of a sample, none was misread. Mixed line ends are now read where a stray break would leave too few fields, and archives and workbooks are called by their names.
