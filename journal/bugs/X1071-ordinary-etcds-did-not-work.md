# X1071. Ordinary setups of etcd did not work

**How it showed.** With etcd 3.4.16, a coordinator could not start after five queries of 900 kB. With roles by certificate name, or with a server certificate that is not good for clients, it wrote nothing.
By reading: a listing's pages came from different revisions, and a full etcd stayed full while one member was down.

**Cause.** The JSON gateway is itself a client of etcd. It presents the server's certificate, and old ones take replies of 4 MiB.

**Fix.** The catalog speaks gRPC ([catalog](../catalog.md)). A page has 15 keys, so at most 16 MiB, and all pages are read at the first one's revision. Compaction stays one period behind, so that
it does not take that revision away. Each member is defragmented when it can be reached.

**Test.** `store/tests/conformance.rs`: `etcd_may_know_its_clients_by_certificate_and_have_one_for_servers_only`, `a_listing_of_etcd_is_of_one_moment_and_takes_large_values`, `a_full_etcd_recovers_while_a_member_is_down`.
