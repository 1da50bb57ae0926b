"""A researcher without a study refines a cohort in the console, in Chromium. The network holds a synthetic hospital.

    self_service.py LINK
"""

import re
import sys

from chromium import choose, click, console, fill, rows_of, run, shoot, visit, write
from playwright.sync_api import expect


def budget(tab, run_before=None):
    """The charge of what Run would ask, and what is left."""
    line = tab.locator(".cost:not(.stale)")
    expect(line).to_contain_text("About")
    if run_before:
        expect(line).to_contain_text(f"of the {run_before[1] - run_before[0]:,} left")
    return [int(it.replace(",", "")) for it in re.search(r"([\d,]+) bits of the ([\d,]+) left", line.inner_text()).groups()]


with console(sys.argv[1]) as page:
    tab = visit(page, "Cohort")
    click(tab, "+ condition")
    choose(tab, "Column", "dx_group")
    fill(tab, "Values", "3")
    click(tab, "+ events")
    click(tab, "+ condition")
    choose(tab, "Column", "drug_id")
    fill(tab, "Values", "21")
    first = budget(tab)
    assert first[1] == 65536, first
    tab.get_by_role("button", name="Run", exact=True).dblclick()
    expect(tab.locator(".output:not(.stale) .answer")).to_be_visible()
    steps = rows_of(tab.locator(".answer"))
    entered, treated = [int(row[-1]) for row in steps]
    budget(tab, first)

    for stratum in ["patients.sex", "age, by birth_year"]:
        click(tab, "+ stratum")
        choose(tab, "Stratum", stratum)
    fill(tab, "Cuts", "18-44, 45-64")
    expect(tab.get_by_role("alert")).to_contain_text("Cuts: give the first number of each band")
    fill(tab, "Cuts", "18, 45, 65")
    second = budget(tab)
    assert run(tab) == steps
    strata = [int(row[-1]) for row in rows_of(tab.locator(".answer").last)]
    assert min(strata) >= 11 and sum(strata) < treated, (strata, treated)
    expect(tab).to_contain_text("Some strata are masked or left out")
    budget(tab, second)

    tab.get_by_label("To day").fill("365")
    budget(tab)
    later = int(run(tab)[-1][-1])
    now, before = rows_of(tab.locator(".runs").first)[1][1:]
    assert later > treated and now == f"{later:,}" and before.startswith(f"{treated:,}") and "0 to 30" in before, (now, before)
    shoot(page, "refined", height=1500)

    tab = visit(page, "SQL")
    for condition in ['enc_type = "ED"', "admit_date > 2020-01-01"]:
        write(tab, f"SELECT COUNT(*) FROM encounters WHERE {condition}")
        expect(tab.get_by_role("alert")).to_contain_text("as in 'ED'" if "ED" in condition else "as in DATE '2020-01-01'")
