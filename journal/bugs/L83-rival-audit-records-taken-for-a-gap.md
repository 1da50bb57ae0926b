# L83. The end of a rival audit chain was joined to the catalog's

- **How it showed.** By reading: a catalog and a store from backups of two different histories. The first of the store's records that did not fit was set aside, and
  those after it were taken as if they followed a gap. They name their queries by number, so an ending or a charge could go to another query.
- **Cause.** A gap was told from a rival by the numbers alone.
- **Fix.** What follows a stray record is stray too. Strays are copied into the log as whole queries.
- **Test.** `a_rival_chain_is_not_taken_for_what_follows_a_gap`.
- **Cost.** None.
