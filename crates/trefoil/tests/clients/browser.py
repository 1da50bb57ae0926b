"""A researcher's session in the console, in Chromium. The network holds the synthetic hospitals.

    browser.py LINK
"""

import csv
import sys
import urllib.error
import urllib.request
from pathlib import Path

from chromium import choose, click, console, rows_of, run, shoot, write
from playwright.sync_api import expect

LINK = sys.argv[1]
ORIGIN, TOKEN = LINK.split("/#token=")

# The cohort that `build_a_cohort` clicks together, in other words.
BY_HAND = """WITH entered AS (SELECT patient_id, MIN(admit_date) AS day FROM encounters WHERE dx_group IN (2, 3) GROUP BY 1),
  person AS (SELECT patient_id, MAX(birth_year) AS born FROM patients GROUP BY 1)
SELECT COUNT(DISTINCT patient_id) AS n FROM entered JOIN person USING (patient_id) JOIN medications USING (patient_id)
WHERE EXTRACT(YEAR FROM day) - born >= 18 AND start_date - day BETWEEN 0 AND 90 AND patient_id NOT IN (
  SELECT patient_id FROM entered JOIN encounters USING (patient_id)
  WHERE enc_type IN ('ED', 'IP') AND day - admit_date BETWEEN 1 AND 365) AND patient_id NOT IN (
  SELECT patient_id FROM entered JOIN medications USING (patient_id) WHERE days_supply = 30 AND day - start_date BETWEEN 1 AND 365)"""


def build_a_cohort(page):
    tab = page.locator("#cohort")
    shoot(page, "empty")

    click(tab, "+ condition")
    choose(tab, "Column", "dx_group")
    tab.get_by_label("Values").fill("three")
    expect(tab.get_by_role("alert")).to_contain_text("no SMALLINT value")
    tab.get_by_label("Values").fill("2, 3")

    for kind in ["+ age", "+ events", "+ events"]:
        click(tab, kind)
    treated, admitted = tab.get_by_role("group", name="Rule 2"), tab.get_by_role("group", name="Rule 3")
    treated.get_by_label("To day").fill("90")
    choose(admitted, "Effect", "Exclude")
    choose(admitted, "Table", "encounters")
    admitted.get_by_label("From day").fill("-365")
    admitted.get_by_label("To day").fill("-1")
    click(admitted, "+ condition")
    choose(admitted, "Column", "enc_type")
    for kind in ["ED", "IP"]:
        click(admitted, kind)
    click(admitted, "+ or")
    click(admitted, "+ condition")
    choose(admitted, "Column", "days_supply")
    admitted.get_by_label("Values").fill("30")
    for stratum in ["age, by birth_year", "patients.sex"]:
        click(tab, "+ stratum")
        choose(tab, "Stratum", stratum)

    expect(tab.locator(".code").last).to_contain_text("MIN(t.sex)")
    expect(tab.locator(".cost:not(.stale)")).to_contain_text("scans only")
    rows = run(tab)
    steps = [int(row[-1]) for row in rows]
    assert [row[0] for row in rows] == list("0123") and steps == sorted(set(steps), reverse=True), rows
    assert 0 < sum(int(row[-1]) for row in rows_of(tab.locator(".answer").last)) <= steps[-1]
    expect(tab.get_by_label("Attrition")).to_contain_text(f"{steps[-1]:,}")
    expect(tab.get_by_label("patients by age")).to_be_visible()
    shoot(page, "cohort")
    return steps[-1]


def write_sql(page, remaining):
    page.get_by_role("tab", name="SQL").click()
    tab = page.locator("#sql")
    editor = tab.get_by_label("SQL")
    editor.press("Control+a")
    editor.press_sequentially("SELECT 'é', COUNT(*) FROM enc")
    expect(tab.get_by_role("option").first).to_have_text("encounters")
    editor.press("Tab")
    editor.press_sequentially(" e WHERE e.len")
    expect(tab.get_by_role("option")).to_have_text(["length_of_staysmallint"])
    shoot(page, "completion")
    editor.press("Enter")
    editor.press_sequentially(" > wrong")
    expect(editor).to_have_text("SELECT 'é', COUNT(*) FROM encounters e WHERE e.length_of_stay > wrong")
    expect(tab.locator(".wrong")).to_have_text("wrong")
    shoot(page, "error")
    write(tab, "SELECT patient_id FROM patients")
    expect(tab.get_by_role("alert")).to_contain_text("policy")

    write(tab, BY_HAND)
    assert run(tab) == [[str(remaining)]]

    write(
        tab,
        "SET small_cells = 'suppress';\nSELECT EXTRACT(YEAR FROM admit_date) AS year, enc_type AS \"<b>\",\n"
        "       COUNT(DISTINCT patient_id) AS patients\nFROM encounters\nGROUP BY 1, 2\nORDER BY 1, 2"
    )
    rows = run(tab)
    expect(tab.get_by_label("patients by year")).to_be_visible()
    with page.expect_download() as download:
        tab.get_by_role("button", name="CSV").click()
    assert list(csv.reader(Path(download.value.path()).open())) == [["year", "<b>", "patients"], *rows]
    shoot(page, "sql")


def cancel_and_look_back(page):
    tab = page.locator("#sql")
    slow = "SELECT COUNT(*) FROM encounters a JOIN encounters b USING (charge, dx_code, admit_date)"
    write(tab, slow)
    tab.get_by_role("button", name="Run").click()
    expect(tab.get_by_role("status")).to_contain_text("tasks verified")
    shoot(page, "progress")
    tab.get_by_role("button", name="Cancel").click()
    expect(tab).to_contain_text("The query was cancelled")

    page.reload()
    expect(tab.get_by_label("SQL")).to_have_text(slow)
    # The console notes a cancelled query a moment after the page has hung up.
    for _ in range(200):
        page.get_by_role("tab", name="History").click()
        page.wait_for_timeout(100)
        if page.locator("article").count() == 5:
            break
    expect(page.locator("article").first).to_contain_text("cancelled")
    shoot(page, "history")
    page.get_by_role("button", name="Open the cohort").first.click()
    expect(page.get_by_role("group", name="Rule 3").get_by_label("From day").last).to_have_value("-365")


def strangers_are_refused(browser):
    def status(**headers):
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(urllib.request.Request(f"{ORIGIN}/api/history", headers=headers)).status
        except urllib.error.HTTPError as error:
            return error.code

    bearer = {"Authorization": f"Bearer {TOKEN}"}
    assert [status(**bearer), status()] == [200, 401]
    assert status(**bearer, Host="rebound.example") == status(**bearer, Origin="http://127.0.0.1:1") == 403

    page = browser.new_page()
    page.goto(ORIGIN)
    expect(page.get_by_role("alert")).to_contain_text("Open the link")


with console(LINK) as page:
    expect(page.locator("#cohort .cost")).to_contain_text("from each party")
    assert TOKEN not in page.url
    write_sql(page, build_a_cohort(page))
    cancel_and_look_back(page)
    strangers_are_refused(page.context.browser)
