"""Reads cohort definitions, one to a line, and prints Circe's script for each in PostgreSQL's SQL, as a JSON string.

Where the script leaves it open which of a day's events is kept, it is given the order in crates/atlas/README.md.
"""

import json
import re
import sys

from circe.api import build_cohort_query, cohort_expression_from_json
from circe.cohortdefinition import BuildExpressionQueryOptions
from circe.sqlrender import render, translate

options = BuildExpressionQueryOptions()  # type: ignore[no-untyped-call]
options.cohort_id = 1
options.cdm_schema = options.vocabulary_schema = options.result_schema = "public"
options.target_table = "public.cohort"

# Each is a pattern, and what follows it. Later stages have the number that the first has given to an event.
TIE_BREAKERS = [
    (
        r"ORDER BY E.sort_date \w+, E.event_id",
        ", E.end_date, E.visit_occurrence_id, OP.observation_period_end_date DESC, OP.observation_period_start_date",
    ),
    (r"order by pe.start_date \w+", ", pe.event_id"),
    (r"order by start_date (ASC|DESC)", ", event_id"),
]

for line in sys.stdin:
    script = translate(render(build_cohort_query(cohort_expression_from_json(line), options)), "postgresql")
    for order, further in TIE_BREAKERS:
        script, count = re.subn(order, rf"\g<0>{further}", script)
        assert count > 0, order
    first_period = "ORDER BY op.observation_period_start_date"
    script = script.replace(f"{first_period})", f"{first_period}, op.observation_period_id)")
    # The attrition is counted in these.
    print(json.dumps(re.sub(r"(TRUNCATE|DROP) TABLE (qualified|inclusion)_events;", "", script)), flush=True)
