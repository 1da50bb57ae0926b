"""The console keeps what a researcher has chosen and made. The network has the saved cohorts a, b and c, and a kept snapshot.

    choices.py LINK CHECK
"""

import sys

from chromium import choose, click, console, run, visit, write
from playwright.sync_api import Dialog, Page, expect


def comparisons(page: Page) -> None:
    questions: list[str] = []
    answers = [False, True]

    def reply(dialog: Dialog) -> None:
        questions.append(dialog.message)
        (dialog.accept if answers.pop(0) else dialog.dismiss)()

    page.on("dialog", reply)
    tab = visit(page, "Compare")

    def conduct(comparator: str) -> None:
        choose(tab, "Comparator", comparator)
        # The button reads "Cancel" from the click until the run has ended.
        click(tab, "Run")
        expect(tab.get_by_role("button", name="Run", exact=True)).to_be_enabled()

    def saved_comparator() -> str:
        network = page.evaluate("import('./api.js').then((api) => api.get('network'))")
        return str(next(view for view in network["views"] if view["name"] == "analytic")["form"]["definition"]["comparator"])

    choose(tab, "Target", "a")
    conduct("b")
    assert (questions, saved_comparator()) == ([], "b")
    conduct("c")
    assert len(questions) == 1 and "a against b" in questions[0], questions
    assert saved_comparator() == "b"
    conduct("b")
    assert len(questions) == 1, questions
    conduct("c")
    assert (len(questions), saved_comparator()) == (2, "c")


def forms(page: Page) -> None:
    tab = visit(page, "Compare")
    choose(tab, "Target", "a")
    choose(tab, "Comparator", "b")
    # Both runs have the same table of the patients.
    for adjustment in ["the covariates as terms", "1:1 matching on a propensity score"]:
        choose(tab, "Adjustment", adjustment)
        click(tab, "Run")
        expect(tab.get_by_role("button", name="Run", exact=True)).to_be_enabled()
    page.evaluate("localStorage.clear()")
    page.reload()
    tab = visit(page, "Compare")
    choose(tab, "Adjustment", "inverse probability weights")
    click(tab.get_by_role("group", name="analytic", exact=True), "Open")
    expect(tab.get_by_label("Caliper")).to_be_visible()

    questions: list[str] = []

    def refuse(dialog: Dialog) -> None:
        questions.append(dialog.message)
        dialog.dismiss()

    page.on("dialog", refuse)
    for name in "bc":
        click(visit(page, "Cohort"), f"Drop {name}")
    assert ["analytic" in it for it in questions] == [True, False], questions


def runs(page: Page) -> None:
    def beside(now: list[str], before: list[str]) -> list[list[str]]:
        steps = [{"steps": [{"label": it, "patients": ord(it)} for it in labels]} for labels in (now, before)]
        script = """async (runs) => [...(await import('./attrition.js')).runsCard(runs).querySelectorAll('tbody tr')]
            .map((row) => [...row.cells].map((cell) => cell.textContent))"""
        return [row[::2] for row in page.evaluate(script, steps)]

    assert beside(["a", "x", "b"], ["a", "b"]) == [["a", "97"], ["x", ""], ["b", "98"]]
    assert beside(["a", "x", "c"], ["a", "b", "c"]) == [["a", "97"], ["x", "98b"], ["c", "99"]]
    assert beside(["a", "c"], ["a", "b", "c"]) == [["a", "97"], ["c", "99"], ["", "98b"]]


def strata(page: Page) -> None:
    tab = visit(page, "Cohort")
    click(tab, "+ stratum")
    run(tab)
    click(tab, "+ events")
    run(tab)
    expect(tab.locator(".runs").first).to_be_visible()
    assert any("2020" in it for it in tab.locator(".runs").all_inner_texts()), "the earlier strata are gone"


def snapshots(page: Page) -> None:
    def patients() -> list[list[str]]:
        tab = visit(page, "SQL")
        write(tab, "SELECT COUNT(DISTINCT patient_id) FROM visits")
        return list(run(tab))

    chooser = page.get_by_label("Snapshot", exact=True)
    chooser.select_option(index=1)
    kept = chooser.input_value()
    assert patients() == [["60"]]
    page.reload()
    assert patients() == [["60"]]
    # The choice must not wait for the parties' list.
    page.route("**/api/snapshots", lambda route: route.abort())
    page.reload()
    assert (patients(), chooser.input_value()) == ([["60"]], kept)
    chooser.select_option(index=0)
    page.reload()
    assert patients() == [["90"]]


with console(sys.argv[1]) as opened:
    {it.__name__: it for it in [comparisons, forms, runs, strata, snapshots]}[sys.argv[2]](opened)
