# S5500. A batch that was sent again could outlast the list that applied to it

- **Found by** a model that read the ledger, and shown by another.
- **How it showed.** A lost batch is sent again with its first rows, which have patients whom a list has erased since. While it is on its way, the lost shares turn up and the list is withdrawn. The batch goes in, and nothing takes those patients out.
- **Cause.** The lists were checked only at the first offer.
- **Fix.** They are checked with every other obstacle, which each party does again for each merge.
- **Test.** `a_new_sharing_that_is_on_its_way_is_not_merged_once_its_list_is_withdrawn`.
