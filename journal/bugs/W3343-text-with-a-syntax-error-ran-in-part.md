# W3343. A text with a syntax error was committed in part

- **Found by.** A model that tested the clients.
- **How it showed.** One message had a `TRUNCATE`, a `COMMIT` and a mistyped `INSERT`. The proxy left the table empty, where PostgreSQL changes nothing.
- **Cause.** Each statement was read only when its turn came.
- **Fix.** Every statement of a message is parsed before any runs, with no regard to the session (`proxy/src/command.rs`), and what runs is the parsed form. The queries in them go through the planner's parser and those of its checks that need no table (`sql/src/bind/syntax.rs`).
  A statement that Trefoil has no grammar for, such as `UPDATE`, stops its message too, since nothing could tell it from a slip.
  The parser serves many dialects, so those checks also refuse the others' clauses, joins and operators: `CLUSTER BY`, `MINUS`, `IGNORE NULLS`, `COUNT(DISTINCT *)`, a second `LIMIT`, `TRY_CAST`, `CROSS APPLY`, and their like.
- **Test.** `postgres::a_syntax_error_stops_all_of_its_text`, with 70 slips and 12 texts without one, beside PostgreSQL, and `another_dialect_s_clause_stops_all_of_its_text`.
- **Still open.** The checks are a list, and rarer forms are refused only in their turn, such as the type `INT UNSIGNED` or `NULLIF` of one argument.
  Only PostgreSQL's own grammar would find them all, and that would refuse Trefoil's own statements and spellings. Test: `known_issue_another_dialect_s_type_fails_only_in_its_turn`.
