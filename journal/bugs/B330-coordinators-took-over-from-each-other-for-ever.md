# B330. Coordinators took over from each other for ever, if whoever was in charge was slow

**How it showed.** A link is slow only for the coordinator in charge: it is busy, or another party answers its pings late on purpose. The standby took over, the old one was restarted and took over in its turn, and so on: with real nodes every 7 s.
That was so for the links to parties and to the store, and since [B301](B301-no-takeover-for-a-slow-link-to-etcd.md) for that to etcd.

**Cause.** Takeovers that cure nothing double the standby's patience. But one counted as a cure once everything had been reached for four seconds, however slowly, and that is sooner than a standby takes over for slowness.

**Fix.** Takeovers for slowness have a count of their own, which ends only once a coordinator has outlasted its standby's patience four times (`coordinator/src/probes/takeover.rs`). They become as rare as one in six minutes; the same nodes took over after 5, 14, 29, 56 and 107 s.
A dead link waits no longer than it did. A party that times its faults can still cause takeovers ([L620](L620-takeovers-put-an-erasure-off.md)).

**Test.** `takeovers_become_rare_if_whoever_is_in_charge_is_slow`, in that file.

**Cost.** The note in a coordinator's pulse has one more field. A second slow link within 24 s of such a takeover is borne for 6 s, where it was 3.
