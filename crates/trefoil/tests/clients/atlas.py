"""OMOP in the console, in Chromium: ATLAS's definitions, and concepts by name.

    atlas.py LINK LINK_WITHOUT_A_STUDY DEFINITION ITS_ATTRITION_AS_CSV FOLDER_OF_THE_HOSPITALS_FILES
"""

import csv
import sys
from pathlib import Path

from chromium import choose, click, console, fill, run, save_cohort, shoot, visit, write
from playwright.sync_api import expect

LINK, SELF_SERVICE, DEFINITION, ATTRITION, FILES = sys.argv[1:]


def read(name, delimiter):
    return list(csv.DictReader(Path(FILES, name).open(), delimiter=delimiter))


def exposed_to(concept):
    ancestry = read("vocabulary/CONCEPT_ANCESTOR.csv", "\t")
    drugs = {row["descendant_concept_id"] for row in ancestry if row["ancestor_concept_id"] == concept}
    return {row["person_id"] for row in read("hospital-1/night-0/drug_exposure.csv", ",") if row["drug_concept_id"] in drugs}


with console(LINK) as page:
    tab = visit(page, "ATLAS")
    fill(tab, "Circe's JSON", "SELECT 1")
    expect(tab.get_by_role("alert")).to_contain_text("not a cohort definition")
    as_on_windows = Path(DEFINITION).read_text().replace("\n", "\r\n").encode("utf-8-sig")
    tab.get_by_label("Definition file").set_input_files({"name": "it.json", "mimeType": "text/plain", "buffer": as_on_windows})
    run(tab)
    wanted = [row["people"] or "masked" for row in csv.DictReader(ATTRITION.splitlines())]
    assert int(wanted[0]) > 0 and "masked" in wanted, wanted
    expect(tab.locator(".counts text")).to_have_text(wanted)
    shoot(page, "atlas")

    fill(tab, "Circe's JSON", Path(DEFINITION).with_name("first_diagnosis.json").read_text())
    [[*_, remaining]] = run(tab)
    save_cohort(tab, "diagnosed")
    tab = visit(page, "SQL")
    write(tab, "SELECT COUNT(DISTINCT subject_id) FROM diagnosed")
    assert run(tab) == [[remaining]] and int(remaining) > 0

    tab = visit(page, "Cohort")
    people = set()
    for words in ["hepatic acute atc", "serum acute atc"]:
        if people:
            click(tab, "+ or")
        choose(tab, "Entry table", "drug_exposure")
        click(tab, "+ condition")
        fill(tab, "Find codes by name", words)
        match = tab.locator(".matches button").first
        people |= exposed_to(match.get_attribute("value"))
        match.click()
    assert run(tab)[0][-1] == str(len(people)) != "0"
    shoot(page, "concepts")

with console(SELF_SERVICE) as page:
    tab = visit(page, "ATLAS")
    fill(tab, "Circe's JSON", Path(DEFINITION).read_text())
    expect(tab.locator(".cost:not(.stale)")).to_contain_text("of the 65,536 left")
    run(tab)
    # The first rule removes a few people, which only a study may see.
    assert 0 < int(wanted[0]) - int(wanted[1]) < 11, wanted
    expect(tab.locator(".counts text")).to_have_text([wanted[0], "masked", "masked"])
    expect(tab).to_contain_text("leave that rule out")
