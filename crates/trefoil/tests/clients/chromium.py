"""What the tests of the console share. With SCREENSHOTS set to a folder, they leave pictures there."""

import os
import shutil
from contextlib import contextmanager
from pathlib import Path

from playwright.sync_api import expect, sync_playwright

PATIENCE_MS = 120_000
FLAGS = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]
SHOTS = os.environ.get("SCREENSHOTS")


@contextmanager
def console(link, **options):
    """The page. It must raise no error, keep to its content policy, and ask no other server."""
    with sync_playwright() as playwright:
        expect.set_options(timeout=PATIENCE_MS)
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=FLAGS)
        page = browser.new_page(viewport={"width": 1440, "height": 860}, **options)
        page.set_default_timeout(PATIENCE_MS)
        faults, addresses = [], []
        page.on("pageerror", lambda error: faults.append(error))
        page.on("console", lambda message: "Content Security Policy" in message.text and faults.append(message.text))
        page.on("request", lambda request: addresses.append(request.url))
        page.goto(link)
        try:
            yield page
        finally:
            shoot(page, "last")
            assert not faults, faults
        assert all(address.startswith(link.split("#")[0]) for address in addresses), addresses


def shoot(page, name, **size):
    if SHOTS:
        usual = page.viewport_size
        page.set_viewport_size(usual | size)
        page.wait_for_timeout(500)
        page.screenshot(path=Path(SHOTS, f"{name}.png"))
        page.set_viewport_size(usual)


def visit(page, name):
    page.get_by_role("tab", name=name).click()
    return page.get_by_role("tabpanel")


def click(within, name):
    within.get_by_role("button", name=name, exact=True).last.click()


def choose(within, label, text):
    within.get_by_label(label, exact=True).last.select_option(label=text)


def fill(within, label, text):
    within.get_by_label(label, exact=True).last.fill(text)


def write(tab, sql):
    tab.get_by_label("SQL").press("Control+a")
    tab.page.keyboard.insert_text(sql)


def rows_of(within):
    return [[cell.strip() for cell in row.split("\t")] for row in within.locator("tbody tr:visible").all_inner_texts()]


def run(tab):
    click(tab, "Run")
    expect(tab.locator(".output:not(.stale) :is(.answer, .problem)").first).to_be_visible()
    assert tab.locator(".output .problem").count() == 0, tab.locator(".output").inner_text()
    return rows_of(tab.locator(".answer").first)


def save_cohort(tab, name):
    fill(tab, "Cohort's name", name)
    click(tab, "Save")
    expect(tab).to_contain_text(f"Saved as {name}.")
