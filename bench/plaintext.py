"""The right answers: DuckDB over the files of `trefoil synth`, and the comparison with Trefoil's CSV."""

import csv
import io
import math
import re
from decimal import Decimal

import duckdb


class Plaintext:
    """The union of some batches. `batches` maps each batch's folder to the snapshot that added it."""

    def __init__(self, batches):
        self.batches, self.answers = batches, {}
        self.database = duckdb.connect()
        self.database.execute("SET integer_division = true; SET default_null_order = 'postgres'")
        self.database.execute("SET enable_progress_bar = false")

    def see(self, snapshot):
        """Makes the tables hold what the snapshot holds, and returns their names."""
        tables = {}
        for folder in (folder for folder, added in self.batches.items() if added <= snapshot):
            files = list(folder.glob("*.parquet"))
            if not files:
                raise SystemExit(f"the network has a batch whose files are not in {folder}")
            for file in files:
                tables.setdefault(file.stem, []).append(str(file))
        for table, files in tables.items():
            self.database.read_parquet(files, union_by_name=True).create_view(table)
        return list(tables)

    def rows(self, snapshot):
        return sum(self.database.execute(f"SELECT count(*) FROM {table}").fetchone()[0] for table in self.see(snapshot))

    def difference(self, sql, snapshot, text):
        """Says how the CSV `text` differs from the right answer, or returns None."""
        if (sql, snapshot) not in self.answers:
            self.see(snapshot)
            self.answers[sql, snapshot] = self.database.execute(sql).fetchall()
        right = self.answers[sql, snapshot]
        # The reader gives no fields for a row that is one NULL.
        unmatched = [row or [""] for row in csv.reader(io.StringIO(text))][1:]
        if len(unmatched) != len(right):
            return f"{len(unmatched)} rows, not {len(right)}"
        ordered = is_ordered(sql)
        for row in right:
            candidates = unmatched[:1] if ordered else unmatched
            match = next((got for got in candidates if len(got) == len(row) and all(map(is_same, got, row))), None)
            if match is None:
                return f"lacks the row {row}" + (" in its place" if ordered else "")
            unmatched.remove(match)
        return None


def is_ordered(sql):
    """Whether the outermost query has an ORDER BY."""
    text, brackets = re.sub(r"--.*|'[^']*'", "", sql), 1
    while brackets:
        text, brackets = re.subn(r"\([^()]*\)", "", text)
    return bool(re.search(r"(?i)ORDER\s+BY", text))


def is_same(got, right):
    if right is None or got == "":
        return got == "" and right in (None, "")
    if isinstance(right, bool):
        return got[0] == str(right).lower()[0]
    try:
        if isinstance(right, float):
            return math.isclose(float(got), right, rel_tol=1e-12, abs_tol=1e-12)
        if isinstance(right, (int, Decimal)):
            return Decimal(got) == right
    except (ValueError, ArithmeticError):
        return False
    return got == str(right)
