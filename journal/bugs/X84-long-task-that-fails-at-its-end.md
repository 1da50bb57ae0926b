# X84. A long task that fails only at its end uses all its 32 tries (open)

- **How it shows.** A task of over 15 s whose last write always fails counts as progress each time, so its job ends with exit 3 only after 32 tries, and not after 80 s.
- **Why it is open.** If the moves of a task that has often failed did not count, a long one would be given up in the try that follows an outage (X15), which is worse.
- **Test.** `known_issue_a_long_task_that_fails_only_at_its_end_uses_all_its_tries`.
