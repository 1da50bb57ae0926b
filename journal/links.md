# Links: threads for gates, a delay at the receiver, and 40 ms of entropy

## Gate traffic does not go through the async runtime

Our first design called for framed streams on tokio, and gRPC for control. But an attempt is a blocking thread, so each of
its hundred-odd rounds would have crossed to a runtime thread to be encrypted, and back. Instead the attempt's thread
encrypts and writes its own message, on any idle connection of a small pool, and numbers it so that order does not
depend on the connection. Small messages have a pool of their own, and so do merges, whose threads run at a low
priority and would otherwise hold a connection while they wait for a processor. We did not build the tokio version,
so there is no measured comparison.

Control messages are postcard in length-prefixed frames on the same TLS. There are few kinds, all between our own
binaries, which refuse another version; protobuf would have added a code generator and a second set of types.

## The imitated delay is applied by the receiver

tokio's timer rounds up to a millisecond, which over 150 rounds would add up to 150 ms that a real link does not.
The receiver stamps each message with the time at which it would have arrived, and the reading thread sleeps until
then on the system's own timer. The bandwidth cap moves the same stamp. New connections wait four flights, as TCP and
TLS would. TCP's slow start and windows are not imitated: on real long links, turn `tcp_slow_start_after_idle` off.

## A client spent 40 ms seeding a random generator

`trefoil query 'select 1'` took 78 ms of processor time. `perf` put over half of it in the CPU-jitter entropy source
with which aws-lc seeds its generator once in every process. We had chosen aws-lc-rs over ring because rustls has
deprecated the latter, and it gives a post-quantum key exchange. `.cargo/config.toml` now builds it without that
source, so that it seeds from the operating system, as the rest of Trefoil does.
Two runs of 20 calls each, on a busy machine: 75 and 72 ms from start to exit before, 30 and 37 ms after.

## A wrong guess: late wake-ups

We feared that a thread woken for its next round would wait out the time slice of a proof that had its processor,
up to 3 ms a round. A test with two spinning threads, six steps lower in priority, on one processor of Linux 6.18
woke the sleeper 0.12 ms late on average; a short slice gave 0.10 and `SCHED_IDLE` 0.07. We left it alone.
