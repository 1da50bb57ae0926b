"""Reads cohort definitions, one to a line, and prints Circe's script for each in PostgreSQL's SQL, as a JSON string."""

import json
import sys

from circe.api import build_cohort_query, cohort_expression_from_json
from circe.cohortdefinition import BuildExpressionQueryOptions
from circe.sqlrender import render, translate

options = BuildExpressionQueryOptions()
options.cohort_id = 1
options.cdm_schema = options.vocabulary_schema = options.result_schema = "public"
options.target_table = "public.cohort"

for line in sys.stdin:
    script = build_cohort_query(cohort_expression_from_json(line), options)
    print(json.dumps(translate(render(script), "postgresql")), flush=True)
