# B2424. Some definitions are refused, or need a study (open)

**Found by** a model's review of OMOP.

**How it showed.** `CustomEra` and some distinct counts are refused. The first event of two domains, with an exit from its end, needs a study.

**Cause.** The former are not written. The latter breaks ties by the united ids of two tables, which self-service does not allow.

**Fix.** None yet. The manual now lists them.

**Test.** `known_issue_the_first_event_of_two_domains_needs_a_study`.
