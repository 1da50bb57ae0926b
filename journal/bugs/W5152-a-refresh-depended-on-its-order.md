# W5152. A refresh of a chain depended on the order of its names

- **Found by** a model that tested the clients.
- **How it showed.** `REFRESH TABLE analytic, exposed` gave 9 patients, and the other order 12.
- **Cause.** The tables were ordered by the copies in their earlier texts, and a view had since been pointed at another table.
- **Fix.** [A table keeps its statements](../tables-as-versions.md). Their names are resolved first, and the tables are ordered by what they read now.
- **Test.** `refreshed_tables::a_chain_is_refreshed_in_the_order_in_which_it_now_reads`, and `replayed_tables`.
