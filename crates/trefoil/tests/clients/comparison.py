"""A whole study in the console, in Chromium. Each number of its report must be R's, or masked.

    comparison.py LINK_WITH_A_STUDY LINK_WITHOUT FOLDER_OF_THE_HOSPITALS_FILES
"""

import re
import subprocess
import sys
from pathlib import Path

from chromium import choose, click, console, fill, rows_of, run, save_cohort, shoot, visit, write
from playwright.sync_api import expect

APPROVED, SELF_SERVICE, FILES = sys.argv[1:]
BY_R = subprocess.check_output(["Rscript", Path(__file__).with_suffix(".R"), FILES], text=True)
WANTED = {name: [float(it) for it in numbers] for name, *numbers in map(str.split, BY_R.splitlines())}
MARKUP = "<img src=x> \"é';--"


def check(cells, name):
    """The cells have R's numbers, to the last place that they show."""
    shown = re.findall(r"-?[\d.]+", " ".join(cells).replace(",", ""))
    is_near = lambda text, number: abs(float(text) - number) <= 0.6 * 10 ** -len(text.partition(".")[2])
    assert len(shown) == len(WANTED[name]) and all(map(is_near, shown, WANTED[name])), (name, cells, WANTED[name])


def card(tab, title):
    return tab.locator(".report .card").filter(has=tab.page.get_by_role("heading", name=title, exact=True))


def megabytes(within):
    sizes = re.findall(r"([\d.]+) ([kMG])B from each party", within.text_content())
    return sum(float(size) * {"k": 1e-3, "M": 1, "G": 1e3}[unit] for size, unit in sizes)


def condition(group, column, value):
    click(group, "+ condition")
    choose(group, "Column", column)
    click(group, value)


def save_cohorts(page, names):
    tab = visit(page, "Cohort")
    choose(tab, "Entry table", "medications")
    click(tab, "+ condition")
    fill(tab, "Find codes by name", "LISIN")
    expect(tab.locator(".matches button")).to_have_text(["Lisinopril7", "Lisinopril <i>and</i> a diuretic21"])
    tab.locator(".matches button").first.click()
    expect(tab.locator(".code")).to_contain_text("t.drug_id = 7")
    save_cohort(tab, names[0])
    shoot(page, "codes")
    fill(tab, "Values", "14, 4000")
    expect(tab.locator(".finder .chip")).to_have_text(["Amlodipine (14) ×", "no such name (4000) ×"])
    tab.locator(".finder .chip").last.click()
    save_cohort(tab, names[1])


def design(page, names, label):
    save_cohorts(page, names)
    tab = visit(page, "Compare")
    group = lambda name: tab.get_by_role("group", name=name, exact=True)
    choose(tab, "Target", names[0])
    choose(tab, "Comparator", names[0])
    expect(tab.get_by_role("alert")).to_contain_text("two different cohorts")
    choose(tab, "Comparator", names[1])
    condition(group("Outcome 1"), "enc_type", "IP")
    fill(tab, "Last day", "2025-06-30")
    for part in ["censoring event", "age", "trait", "count"]:
        click(tab, f"+ {part}")
    condition(group("Covariate 2"), "sex", "F")
    fill(group("Covariate 2"), "Label", label)
    fill(group("Covariate 3"), "Label", "Visits in the year before")
    return tab


def conduct(tab):
    click(tab, "Run")
    expect(tab.locator(".output:not(.stale)").get_by_role("button", name="Save the report")).to_be_visible(timeout=400_000)


def check_descriptions(tab, may_mask=()):
    for (_, *cells), name in zip(rows_of(card(tab, "Table 1"))[:4], ["patients", "age", "female", "visits"], strict=True):
        if name in may_mask and "masked" in cells[:2]:
            assert cells[2] == "masked", cells
        else:
            check(cells, name)
    # Each arm's attrition ends where Table 1 begins.
    ends = [chart.locator(".counts text").last.text_content() for chart in tab.locator("svg[aria-label=Attrition]").all()]
    assert ends == rows_of(card(tab, "Table 1"))[0][1:3], ends
    incidence = rows_of(card(tab, "Incidence"))
    if "person-years" in may_mask:
        # The same sum without the censoring would tell when these few died.
        assert all(0 < patients < 11 for patients in WANTED["ended_by_death"])
        assert [row[3:] for row in incidence] == [["masked"] * 2] * 2, incidence
        check([cell for row in incidence for cell in row[1:3]], "events")
    else:
        check([cell for row in incidence for cell in row[1:]], "incidence")


def saved_report(tab):
    with tab.page.expect_download() as download:
        click(tab, "Save the report")
    paper = tab.page.context.browser.new_page()
    paper.set_content(Path(download.value.path()).read_text())
    assert paper.locator("script, img, button").count() == 0
    return paper


with console(APPROVED) as page:
    tab = design(page, ["lisinopril", "amlodipine"], "Female")
    fill(tab, "Room", "")
    expect(tab.get_by_role("alert")).to_contain_text("Room: give a whole number")
    fill(tab, "Room", "2048")
    expect(tab.locator(".cost:not(.stale)")).to_contain_text("About")
    foreseen = megabytes(tab.locator(".cost"))
    conduct(tab)
    # The estimate counts every step once, the models too. The report lacks only the bytes of making the table.
    reported = megabytes(card(tab, "SQL"))
    assert reported < foreseen < 1.15 * reported, (reported, foreseen)
    shoot(page, "comparison", height=2300)
    shoot(page, "narrow", width=390, height=4600)
    assert tab.get_by_role("alert").all_inner_texts() == []
    check_descriptions(tab)
    points = rows_of(card(tab, "Kaplan-Meier curves"))
    whole = [point for point in points if "masked" not in point]
    assert 0 < len(whole) < len(points) == 6, points
    for day, *cells in whole:
        check(cells, day.replace("Day ", "day"))
    drawn = tab.get_by_label("Kaplan-Meier curves").locator("circle").count()
    assert drawn == 2 + sum(cell != "masked" for point in points for cell in point[1:])
    check(re.findall(r"p = (\d\.\d+)", card(tab, "Kaplan-Meier curves").inner_text()), "log_rank")
    for (_, *cells), name in zip(rows_of(card(tab, "Hazard ratios")), ["crude", "terms"], strict=True):
        check(cells, name)

    choose(tab, "Adjustment", "inverse probability weights")
    conduct(tab)
    check(rows_of(card(tab, "Hazard ratios"))[1][1:], "weights")
    check(rows_of(card(tab, "Balance after adjustment"))[1][1:], "weighted_age")
    paper = saved_report(tab)
    shoot(paper, "report", height=3000)
    for words in ["Snapshot 1", "saved earlier", "t.drug_id = 14", "CREATE TABLE analytic WITH (max_rows = 2048)", "FIT cox"]:
        assert words in paper.locator("body").inner_text(), words

with console(SELF_SERVICE) as page:
    tab = design(page, [MARKUP, "Others"], MARKUP)
    click(tab, "+ trait")
    condition(tab.get_by_role("group", name="Covariate 4"), "sex", "U")
    conduct(tab)
    shoot(page, "self-service", height=1500)
    # Self-service masks a mean to which a few patients add nothing.
    check_descriptions(tab, may_mask=["age", "visits", "person-years"])
    assert rows_of(card(tab, "Table 1"))[4][1:] == ["masked"] * 3
    expect(tab.locator(".report")).to_contain_text("hazard ratios need a study")
    assert saved_report(tab).title() == f"{MARKUP} against Others"

    # A table outlasts a failure to replace it.
    tab = visit(page, "SQL")
    write(tab, 'BEGIN; DROP TABLE "Others"; CREATE TABLE "Others" WITH (max_rows = 9) AS SELECT sex FROM patients; COMMIT')
    click(tab, "Run")
    expect(tab.locator(".output .problem")).to_contain_text("study")
    write(tab, 'CREATE TEMP TABLE copy AS SELECT * FROM "Others"; SELECT COUNT(*) FROM copy')
    assert int(run(tab)[0][0]) >= WANTED["patients"][1]

    tab = visit(page, "Cohort")
    click(tab.get_by_role("group", name=MARKUP), "Open")
    expect(tab.get_by_label("Values")).to_have_value("7")
    page.on("dialog", lambda dialog: dialog.accept())
    click(tab, f"Drop {MARKUP}")
    expect(tab.get_by_role("group", name=MARKUP)).to_have_count(0)
