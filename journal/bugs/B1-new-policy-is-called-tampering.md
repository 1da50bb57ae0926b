# B1. Installing a new policy was reported as tampering

- **How it showed.** While one party had another least cell or other links, queries gave exit 4, and `status` exit 0.
- **Cause.** The client took any difference of plans for tampering.
- **Fix.** Offers and statuses carry the terms by which a party plans. If plans and terms differ, the query ends uncharged with exit 3, and
  it and `status` name the party.
- **Test.** `a_new_network_file_at_one_party_is_no_tampering` in `coordinator/src/tests/admission.rs`.
- **Cost.** New messages.
