# T4760. The test of a replaced coordinator failed when an offer came first

- **Found by** a model's runs of the tests on overloaded cores. It failed 2 runs of 4, and then 22 of 100.
- **How it showed.** "The replaced coordinator has taken the query."
- **Cause.** The coordinator learns that it is replaced when the write of the query's audit record fails. It plans the query meanwhile, and its offer waits for no write. The test took an offer for an admission, though an offer charges and runs nothing.
- **Fix,** in the test. Until the coordinator hangs up it may offer, and still may not refuse, admit or answer. A second connection then asks, and must get no reply at all. It passed 100 runs of 100 under the same load.
- **Test.** `a_replaced_coordinator_hangs_up_and_refuses_nobody`. The coordinator drops its connections so soon that this test seldom depends on their silence, so `a_silenced_channel_closes_in_place_of_sending` now checks that by itself.
