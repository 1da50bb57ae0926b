# X4600. Closing idle gate connections broke the peer's attempts

**How it showed.** With ten workers a party and no fault, attempts failed with "the connection was closed": 24 at once on one worker, and 10 more in five other moments of half an hour. They were tried again, so it cost time and no answer.

**Cause.** A worker with more than eight peers closes its connections to one that it has not used for 20 s, and does that when it next opens a line, perhaps to that very peer.
The peer took any closed connection for a lost message, and broke all its lines to that worker. The cause was found by reading, and the test reproduces it. The cluster's logs do not prove that every one of those failures was this.

**Fix.** Such a connection ends with a farewell, and the reader then breaks nothing. A cheat gains nothing by it, since it could as well stay silent.

**Test.** `closing_idle_connections_breaks_no_line_that_the_peer_has_just_opened`, in `wire/src/mesh`.
