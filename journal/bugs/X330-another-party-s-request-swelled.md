# X330. Another party's request grew 24-fold as it was decoded

- **How it showed.** By attacking [X304](X304-a-hospital-s-waiting-requests.md): a request of 60 MiB took 1.5 GiB in an honest coordinator.
- **Cause.** The commitments in an order are a list for each timeline. An empty list takes one byte on its way, and 24 in memory.
- **Fix.** Decoding fails at more timelines than a batch can describe.
- **Test.** `another_party_s_request_does_not_swell_as_it_is_decoded`.
- **Cost.** None. This bounds one request to the ledger. The sum is [X620](X620-another-party-s-messages-piled-up.md).
