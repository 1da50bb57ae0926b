# X86. Another party's connections are not counted (open)

- **How it shows.** A corrupt party can fill an honest node's memory with connections. It could stop the service in any case. Weakness 4 of docs/security.md.
- **Cause.** A party may have any number of workers, so the network file gives no bound. None was tried.
- **Test.** `known_issue_another_party_s_connections_are_not_counted`.
