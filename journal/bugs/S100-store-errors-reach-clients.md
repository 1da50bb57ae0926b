# S100. Clients were told the paths and hosts of a party's store

- **How it showed.** When a store or a catalog failed, its error went as it was to researchers, hospitals and the other parties, and into the audit log.
- **Cause.** Only `status` held such texts back.
- **Fix.** An error becomes a reply in one place, and an attempt's fault in another. Both now say only what has failed, and the coordinator's log has the rest.
- **Test.** `a_client_is_not_told_where_a_party_s_store_is`. For an attempt, `the_fault_of_an_attempt_does_not_tell_where_a_party_s_store_is`.
- **Cost.** An operator must look into the log for the cause.
