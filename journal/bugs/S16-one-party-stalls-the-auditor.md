# S16. One party kept every audit from ending

- **How it showed.** A party claimed four million pages, and served one every 15 s.
- **Cause.** The auditor waited for all three logs, with no bound on the whole.
- **Fix.** Once two logs are read, the third has four times as long and 20 s more. None is read far beyond four times the size of the others.
  A log that is given up is reported as not read.
- **Test.** `a_party_whose_log_has_no_end_does_not_keep_the_honest_logs_from_the_auditor` in `coordinator/src/tests/audit_logs.rs`.
- **Cost.** An honest party behind a very slow link is reported as not read.
