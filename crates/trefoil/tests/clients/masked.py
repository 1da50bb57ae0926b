"""What the console draws of masked counts, in Chromium. The network is that of `console.rs`.

    masked.py LINK
"""

import json
import sys

from chromium import console, shoot, write
from playwright.sync_api import expect


def events(table, *filters):
    return {"table": table, "filters": [{"column": column, "test": test, "values": [value]} for column, test, value in filters]}


def aged(years):
    return {"excludes": False, "kind": "age", "table": "patients", "column": "birth_year", "years": {"from": years, "to": None}}


NOT_OLD = {"excludes": True, "kind": "events", "events": events("patients", ("birth_year", "at_most", "1930")), "at_least": 1, "window": None}


def figures(page, entry, rules=(), strata=()):
    page.evaluate("it => sessionStorage.setItem('cohort', it)", json.dumps({"entry": entry, "rules": rules, "strata": strata}))
    page.reload()
    page.locator("#cohort").get_by_role("button", name="Run", exact=True).click()
    expect(page.locator("#cohort .output:not(.stale) .answer").first).to_be_visible()
    return page.locator("svg[aria-label=Attrition] :is(.counts, .shares) text").all_text_contents()


with console(sys.argv[1], timezone_id="America/New_York") as page:
    page.wait_for_selector("#cohort .builder")

    # Half of the patients are 15 by one hospital and 70 by another.
    shown = figures(page, events("visits"), [aged(18)])
    assert shown == ["200", "100", "100.0%", "50.0%"], shown
    for cohort in [[events("visits", ("stay", "at_most", "30"))], [events("visits"), [NOT_OLD], [{"kind": "year"}]], [events("visits"), [aged(90)]]]:
        shown = figures(page, *cohort)
        assert "masked" in shown and "0" not in shown and not any("fewer" in it for it in shown), shown
    hint = page.evaluate("""async () => {
        const columns = [{ name: "ward", kind: "text" }, { name: "rate", kind: "number" }];
        const chart = (await import("./series.js")).drawChart(columns, [["icu", "0.0004"]], { x: 0, y: 1, series: -1 });
        return chart.querySelector("rect title").textContent;
    }""")
    assert hint == "icu: 0.0004", hint
    drawn = page.evaluate("""async () => {
        const columns = [{ name: "day", kind: "number" }, { name: "n", kind: "number" }];
        const rows = Array.from({ length: 2000 }, (_, day) => [`${day}`, "1"]);
        const { chartCard } = await import("./results.js");
        return [2000, 2001].map((count) => chartCard("Chart", { columns, rows, count }).querySelector("svg") !== null);
    }""")
    assert drawn == [True, False], drawn
    words = page.evaluate("""async () => {
        const columns = [...["race", "band", "sex"].map((name) => ({ name, kind: "text" })), { name: "n", kind: "number" }];
        const rows = [["asian", "old", "F", "12"], ["black", "young", "M", "14"]];
        return (await import("./results.js")).chartCard("Chart", { columns, rows }).querySelector("svg").textContent;
    }""")
    assert all(it in words for it in ["n by race and band", "young", "not shown: sex"]), words
    values = ["Black, non-Hispanic", '5" nail', "white"]
    read = page.evaluate(
        """async (values) => {
        const { listText, listValues } = await import("./format.js");
        return listValues(listText(values));
    }""",
        values,
    )
    assert read == values, read
    strokes = page.evaluate("""async () => {
        const columns = [{ name: "month", kind: "number" }, { name: "n", kind: "number" }];
        const rows = Array.from({ length: 20 }, (_, month) => [`${month}`, month === 7 ? null : "500"]);
        const chart = (await import("./series.js")).drawChart(columns, rows, { x: 0, y: 1, series: -1 });
        return chart.querySelector("[aria-label=line] path")?.getAttribute("d").replace(/[^ML]/g, "");
    }""")
    assert strokes == "M" + "L" * 6 + "M" + "L" * 11, strokes
    # The browser's clocks skip from 02:00 to 03:00 on that day. And a float cannot tell the large keys apart.
    hours, large = page.evaluate("""async () => {
        const { drawChart } = await import("./series.js");
        const draw = (kind, key) => {
            const rows = Array.from({ length: 20 }, (_, at) => [key(`${at}`.padStart(2, "0")), at === 2 ? null : "500"]);
            const chart = drawChart([{ name: "at", kind }, { name: "n", kind: "number" }], rows, { x: 0, y: 1, series: -1 });
            return chart.querySelector("[aria-label=line] path")?.getAttribute("d").replace(/[^ML]/g, "") ?? "bars";
        };
        return [draw("date", (hour) => `2020-03-08 ${hour}:00:00`), draw("number", (last) => `9000000000000000${last}`)];
    }""")
    assert (hours, large) == ("ML" + "M" + "L" * 16, "bars"), (hours, large)
    labels = page.evaluate("""async () => {
        const answer = (names, row) => {
            const columns = names.map((name) => ({ name, kind: ["step", "patients"].includes(name) ? "number" : "text" }));
            return { columns, rows: [row], stats: { bytes_sent: [0] }, seconds: 1 };
        };
        const [steps, strata] = [answer(["step", "criterion", "patients"], ["0", "All", "40"]), answer(["stage", "patients"], ["4: 2 sites", "40"])];
        const { cohortCards } = await import("./attrition.js");
        return [[], [4]].map((cuts) => cohortCards(steps, ["All"], 11, [{ cuts }], strata).filter(Boolean)[1].querySelector("rect title").textContent);
    }""")
    assert labels == ["4: 2 sites: 40", "2 sites: 40"], labels
    drops = page.evaluate("""async () => {
        const columns = ["step", "criterion", "patients"].map((name) => ({ name, kind: "text" }));
        const rows = [200, 198, 187].map((patients, step) => [`${step}`, "", `${patients}`]);
        const { cohortCards } = await import("./attrition.js");
        const chart = (minCell) => cohortCards({ columns, rows, stats: { bytes_sent: [0] }, seconds: 1 }, ["a", "b", "c"], minCell, [])[0];
        return [11, null].map((it) => [...chart(it).querySelectorAll("text")].map((text) => text.textContent).filter((text) => text[0] === "−"));
    }""")
    assert drops == [["−11"], ["−2", "−11"]], drops
    figures(page, events("visits"), [aged(18)])
    page.get_by_label("To age").press_sequentially("65-")
    expect(page.locator("#cohort .problem")).to_contain_text("Rule 1, To age: give a whole number")
    axis = page.evaluate("""async () => {
        const { drawChart } = await import("./series.js");
        const ticks = (kind, first, second) => {
            const rows = [...first.map((it) => ["F", it, "20"]), ...second.map((it) => ["M", it, "20"])];
            const columns = [{ name: "sex", kind: "text" }, { name: "at", kind }, { name: "n", kind: "number" }];
            const chart = drawChart(columns, rows, { x: 1, y: 2, series: 0 });
            return [...chart.querySelectorAll("[aria-label='fx-axis tick label'] text")].map((it) => it.textContent).join(" ");
        };
        return [ticks("number", ["2017", "2018", "2020", "2025"], ["2019"]), ticks("text", ["young", "old"], ["young", "adult", "old"])];
    }""")
    assert axis == ["2017 2018 2019 2020 2025", "young adult old"], axis
    shoot(page, "masked")

    # A small group has no row at all, so nothing marks its place.
    page.get_by_role("tab", name="SQL").click()
    tab = page.locator("#sql")
    write(tab, "SET small_cells = 'suppress'; SELECT week, COUNT(*) FROM doses GROUP BY 1")
    tab.get_by_role("button", name="Run", exact=True).click()
    expect(tab.locator("figure circle")).to_have_count(19)
    expect(tab.locator("figure [aria-label=line]")).to_have_count(0)
    expect(tab.locator("figure")).to_contain_text("small groups may be left out")

    expect(tab.locator("summary").last).to_have_text("earlyview")
    write(tab, "SELECT COUNT(weak) FROM early")
    expect(tab.locator(".wrong")).to_have_text("weak")
    write(tab, "SELECT COUNT(week) FROM early")
    tab.get_by_role("button", name="Run", exact=True).click()
    expect(tab.locator(".answer td")).to_have_text(["200"])
