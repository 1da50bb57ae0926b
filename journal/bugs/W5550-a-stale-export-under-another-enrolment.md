# W5550 (open in part). A stale export counted twice under another enrolment

- **Found by** a model that tested the operators' tools.
- **How it showed.** A hospital enrolled again, and sent Monday's file on Tuesday. It exited 0, with 200 rows for 100.
- **Cause.** A batch's MACs were only under its profile's key, and a batch that could not be compared was taken to differ.
- **Fix.** They are now also under a key of the batch, which [any two parties' secrets uncover](../../crates/client/README.md#stale-exports) for that hospital. Beside a batch without that, an upload exits 2 if the batch is a table's last and has the same padded size.
- **Cost.** 96 bytes for each batch in the log, one more request before an offer, and up to 28 kB in each comparison. A stolen profile can test guesses at the files of the hospital's other profiles.

| other way | why not |
| --- | --- |
| one secret for the hospital, from all three parties | A thief would keep it after the revocation, and one party could spoil it. |
| the token key | Other hospitals have it too, and many networks have none. |
| a checksum of the stored rows, computed on shares | A linear one gives a small batch away to any profile, and an erasure changes it. |
| refuse beside every batch that cannot be compared | `--allow-duplicates` would be in the nightly command for 400 nights. |

- **What stays.** An older file passes if 0.4.0 has sent it from another profile, or if two parties have replaced their signing keys since. The key of those MACs is then nowhere that this profile can reach, so only the last two ways are left. It ends 400 batches later. A batch with more than about 20 files has room for only some of the second MACs.
- **Tests.** `any_export_of_another_enrolment_is_known_with_the_secrets_of_two_parties`, `a_stale_export_is_known_to_a_new_enrolment`, `the_last_export_of_another_enrolment_is_not_taken_again_unasked`, and `known_issue_an_older_export_that_0_4_0_sent_from_another_enrolment_is_taken_again`.
