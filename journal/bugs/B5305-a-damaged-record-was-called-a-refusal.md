# B5305. One changed bit on a link was called a refusal

- **Found by** a model that tested 295a1301 for privacy.
- **How it showed.** A query exited 2 with "refused: received fatal alert: BadRecordMac", and the client did not dial again.
- **Cause.** Every TLS alert became `WireError::Refused`.
- **Fix.** The four alerts of a damaged record are failures of the connection, which are tried again.
- **Test.** `a_damaged_record_is_tried_again_and_a_wrong_certificate_is_not` in `wire/src/error.rs`.
