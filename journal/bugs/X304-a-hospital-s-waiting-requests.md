# X304. One hospital could fill a coordinator's memory with requests that wait

- **How it showed.** By attacking the fix of [X112](X112-swollen-confirmations.md) on a real node that was catching up. Four of a hospital's 64 connections took it to 4.1 GiB.
- **Cause.** The bound on a client's messages ends when they are decoded. Each connection had eight calls of up to 16 MiB in progress, and a batch's sizes decode to eight times their bytes.
  Parts that wait for a turn, and lists, were held likewise.
- **Fix.** A request that is larger than any uploader sends is refused before it waits. A hospital's connection has four calls in progress.
- **Test.** `a_hospital_s_swollen_request_is_not_kept_while_the_party_catches_up`.
- **Cost.** None. A hospital can still make a coordinator hold about 1 GiB of parts, and decode a few requests of some hundred MiB at a time: the same attack now peaks at 1.3 GiB.
- **Another party's** requests grew too: [X330](X330-another-party-s-request-swelled.md).
