"""The console, in Chromium, where observation periods overlap.

    overlaps.py LINK
"""

import json
import sys

from chromium import click, console, fill, visit
from playwright.sync_api import expect

WEEK = {"Start": {"Days": 7, "Coeff": -1}, "End": {"Days": 7, "Coeff": 1}}
ANOTHER = {"Criteria": {"ConditionOccurrence": {}}, "Occurrence": {"Type": 2, "Count": 1}, "StartWindow": WEEK}
ENTRY = {"ConditionOccurrence": {"CorrelatedCriteria": {"Type": "ALL", "CriteriaList": [ANOTHER]}}}

with console(sys.argv[1]) as page:
    asked: list[str] = []
    page.on("request", lambda request: request.url.endswith("/api/run") and asked.append(request.post_data))
    tab = visit(page, "ATLAS")
    tab.get_by_label("No person's observation periods overlap").check()
    fill(tab, "Circe's JSON", json.dumps({"PrimaryCriteria": {"CriteriaList": [ENTRY]}}))
    click(tab, "Run")
    expect(tab.locator(".output")).to_contain_text("periods of some people overlap")
    fill(tab, "Cohort's name", "doubtful")
    click(tab, "Save")
    expect(tab.locator(".saving")).to_contain_text("doubtful has been saved, and may be wrong")
    # The parties are asked all that they would have been without overlaps.
    assert ["condition_occurrence" in sql for sql in asked] == [False, True] * 2, asked
