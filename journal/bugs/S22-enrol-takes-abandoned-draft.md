# S22. `enrol finish` took a file that was in force nowhere

**How it showed.** It made a profile from an abandoned draft, and from a replaced file once an unsigned number was edited.

**Cause.** It compared only version numbers, which nobody had signed.

**Fix.** With each certificate a party signs the fingerprints of its file in force and of the last that it has signed. The file must be one of those
at all three.

**Test.** `a_profile_is_made_only_from_a_current_network_file` in `trefoil/tests/procedures.rs`.

**Cost.** Certificates that an earlier release made must be made again before `enrol finish`. Finished profiles stay good.
