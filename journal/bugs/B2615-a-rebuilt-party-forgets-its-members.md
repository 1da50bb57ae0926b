# B2615 (open). A rebuilt party forgets its invited members

- **Found by** a model's review of operations.
- **How it shows.** After a party has lost both its disks, `party members` lists nobody, though they can all still query. A member is listed again when they renew. The other two parties' lists have the same keys.
- **Cause.** The list is written only when a certificate is issued, and only to the party's own disks.
- **Next.** No fix was tried. A coordinator could note whoever connects with its registrar's certificate.
- **Test.** `known_issue_a_rebuilt_party_lists_no_invited_member`.
