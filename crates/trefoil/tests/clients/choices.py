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
    {"comparisons": comparisons, "snapshots": snapshots}[sys.argv[2]](opened)
