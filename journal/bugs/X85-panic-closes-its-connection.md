# X85. A panic in one call ends the other calls on its connection (open)

- **How it shows.** They fail as on a broken link, and their callers try again. No such panic is known.
- **Cause.** A reply has no form for "this call failed", so hanging up is the only way not to leave its caller waiting. A new form was not tried.
- **Test.** `known_issue_a_panic_in_one_call_ends_the_others_on_its_connection`.
