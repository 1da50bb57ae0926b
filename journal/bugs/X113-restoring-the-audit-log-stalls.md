# X113. A coordinator stood still while it checked the proofs of a lost audit log

- **How it showed.** By attacking the fix of L84. All proofs of a pass were checked at once, in the task that also sends the heartbeats and renews the term. With thousands of
  queries to copy, a standby would take over, and begin the same pass. A researcher could bring that about with refused queries sent to one party.
- **Cause.** Work for the processor in an asynchronous task.
- **Fix.** It runs on a thread of its own.
- **Test.** `a_coordinator_works_on_while_it_checks_proofs`.
- **Cost.** None.
