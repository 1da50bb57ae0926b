# S202. A party and a researcher could keep a charge from being restored

**How it showed.** By reading, and then in the test. A party that has lost its log copies 32 MiB a day for each researcher on one party's word. A corrupt party served that much of made-up queries, which the researcher
had signed. The true charge, which only the other honest party admitted to, found no room. With that party's log lost as well, the budget was whole again.

**Cause.** All copies shared the room, and nothing followed from its being full.

**Fix.** Its last 8 MiB are for the day's charges alone. While those too are taken, the party refuses that researcher's queries, since it cannot know what has been spent (`coordinator/src/audit/usage.rs`).
The record of a query that found no room stays in the other honest log, and is copied once there is room.

The rooms have [changed since](S253-true-query-finds-no-room.md).

**Test.** `made_up_queries_that_take_all_the_room_give_no_budget_back` in `coordinator/src/audit/tests.rs`.

**Cost.** Older queries come back from a lone witness at 24 MiB a day. A researcher with thousands of one day's queries may be refused for a day, if a party has lost its log and only one other has them.
A party cannot bring that about alone, since each such copy needs the researcher's signature.
