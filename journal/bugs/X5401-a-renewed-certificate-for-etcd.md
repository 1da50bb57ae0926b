# X5401. A renewed certificate for etcd was never read

- **Found by** a model.
- **How it showed.** The file was renewed in time, and the old certificate ended. At the next new connection etcd refused the coordinator, and the network stopped until that was restarted.
- **Cause.** Both PEM files were read once, at the start.
- **Fixed.** After any failed call they are read again, and a change makes a new client. A file that cannot be read leaves the old one in place.
- **Test.** `etcd_may_know_its_clients_by_certificate_and_have_one_for_servers_only`.
