# X5: a result that took over 0.6 s to download never arrived

**How it showed.** 16 MB of shares over 20 Mbit/s had not come after 125 s, and 575 connections. A long text on a slow uplink, or 300 ms of delay, failed too.

**Cause.** Every wait counted whole messages. After 0.6 s without one the client dialled again, and the result began again. A dial had 1 s.

**Fix.** A connection notes each byte (`wire/src/activity.rs`), and the end that accepted it says that a long message is arriving. Redialling,
calls, the client's 8 s and a coordinator's watch on its workers go by that. A slow dial goes on beside the next. A client gives up when a party has
admitted its query twelve times with no task done in between.

**Test.** `wire/src/slow_links.rs`.

**Cost.** Three signals in the framing. A coordinator that stops in the middle of a message is left after 4 s, and not 0.6 s. A call has its timeout
once for the dial and once for the answer.
