# B2615. A rebuilt party forgot its invited members

- **Found by** a model's review of operations.
- **How it showed.** After a party had lost both its disks, `party members` listed nobody, though they could all still query.
- **Cause.** The list was written only when a certificate was issued, and only to the party's own disks.
- **Fix.** A coordinator lists whoever connects with a registrar's certificate. The end of the membership is unknown until they renew. A member who stays away is only on the other two parties' lists.
- **Test.** `a_rebuilt_party_lists_an_invited_member_who_connects`.
