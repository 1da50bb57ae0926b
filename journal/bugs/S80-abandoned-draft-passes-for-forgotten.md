# S80. An abandoned draft passed for a file that the keys had forgotten

**How it showed.** A drafter kept a complete draft of version 4. Party 1 then retired a stolen root in version 3. Shown the draft, `network sign`
said that the keys had forgotten it, and offered to take back its entry, with the stolen root, and with no comparison to the file in force.

**Cause.** The fix of B3 took any complete file above the version that was signed *last* for a sign of an old backup.

**Fix.** `keys.toml` remembers the highest version that it has signed. A true backup still cannot tell such a draft from the file in force, and its
operator is told to ask the other two.

**Test.** `an_abandoned_draft_does_not_pass_for_a_file_that_the_keys_have_forgotten` in `trefoil/tests/procedures.rs`.

**Cost.** `keys.toml` has a new field, `highest_signed`, which may be absent.
