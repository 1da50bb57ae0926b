"""The right answers: DuckDB over the hospitals' files, and the comparison with Trefoil's CSV.

    python bench/plaintext.py FILES NIGHT QUERY...

works out the answers after that night beforehand. A machine with a copy of FILES/answers can then check them without the rows.
"""

import csv
import hashlib
import io
import itertools
import math
import pickle
import re
import sys
from decimal import Decimal
from pathlib import Path

import duckdb

SCHEMA = Path(__file__).resolve().parent.parent / "workload/schema.sql"


class Plaintext:
    """`batches` maps each batch's folder to the snapshot that added it. Answers are kept with the `files`, and go with them."""

    def __init__(self, files, batches):
        self.batches, self.kept = batches, files / "answers"
        self.database = duckdb.connect()
        self.database.execute("SET integer_division = true; SET default_null_order = 'postgres'")
        self.database.execute("SET enable_progress_bar = false")
        self.kept.mkdir(exist_ok=True)

    def files(self, snapshot):
        files = {folder: list(folder.glob("*.parquet")) for folder, added in self.batches.items() if added <= snapshot}
        for folder in (folder for folder in files if not files[folder]):
            raise SystemExit(f"the network has a batch whose files are not in {folder}")
        return sorted(file.resolve() for some in files.values() for file in some)

    def tables(self, snapshot):
        """Each table's name and its SELECT. The files' integers are all BIGINT, which DuckDB will not add to a date."""
        files, declared = self.files(snapshot), dict(re.findall(r"(\w+) +(SMALLINT|INTEGER)", SCHEMA.read_text()))
        for table in {table_of(file) for file in files}:
            source = f"FROM ({self.current_rows(table, [file for file in files if table_of(file) == table])})"
            names = self.database.sql(source).columns
            columns = (f"{name}::{declared[name]} AS {name}" if name in declared else name for name in names)
            yield table, f"SELECT {', '.join(columns)} {source}"

    def current_rows(self, table, files):
        """The SELECT of a table's rows. A file TABLE.update.parquet takes out its hospital's earlier rows with the same keys."""
        def read(some):
            return f"FROM read_parquet({list(map(str, some))}, union_by_name = true)"

        added = {folder.resolve(): snapshot for folder, snapshot in self.batches.items()}
        updates = [file for file in files if file.suffixes[0] == ".update"]
        rows = None
        for _, group in itertools.groupby(sorted(files, key=lambda file: added[file.parent]), lambda file: added[file.parent]):
            new = list(group)
            if rows and (changed := [file for file in new if file in updates]):
                key = re.search(rf"TABLE {table} +IS 'trefoil: key \((.*)\)'", SCHEMA.read_text())[1]
                rows = f"FROM ({rows}) ANTI JOIN ({read(changed)}) USING (hospital_id, {key})"
            rows = f"({rows}) UNION ALL BY NAME ({read(new)})" if rows else read(new)
        return rows

    def answer(self, sql, snapshot):
        question = repr((sql, sorted(folder.parts[-2:] for folder, added in self.batches.items() if added <= snapshot)))
        kept = self.kept / hashlib.sha256(question.encode()).hexdigest()
        if not kept.exists():
            for table, select in self.tables(snapshot):
                self.database.execute(f"CREATE OR REPLACE VIEW {table} AS {select}")
            kept.write_bytes(pickle.dumps(self.database.execute(sql).fetchall()))
        return pickle.loads(kept.read_bytes())

    def rows(self, snapshot):
        tables = re.findall(r"CREATE TABLE (\w+)", SCHEMA.read_text())
        return sum(self.answer(f"SELECT count(*) FROM {table}", snapshot)[0][0] for table in tables)

    def difference(self, sql, snapshot, text):
        """Says how the CSV `text` differs from the right answer, or returns None."""
        right = self.answer(sql, snapshot)
        unmatched = rows_of(text)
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

    def shown_part(self, sql, snapshot, text):
        """With suppression, rows may be missing and cells NULL. Returns what is wrong with the rest or None, and the rest's share of the values."""
        right, shown, ordered = self.answer(sql, snapshot), rows_of(text), is_ordered(sql)
        unmatched = list(right)
        for got in shown if ordered else sorted(shown, key=lambda row: row.count("")):
            fits = (len(got) == len(row) and all(cell == "" or is_same(cell, value) for cell, value in zip(got, row)) for row in unmatched)
            place = next((place for place, fit in enumerate(fits) if fit), None)
            if place is None:
                return f"has the row {got}, which is wrong or out of order", 0
            del unmatched[0 if ordered else place : place + 1]
        values = sum(value not in (None, "") for row in right for value in row)
        return None, sum(cell != "" for row in shown for cell in row) / values if values else 1


def table_of(file):
    return file.name.partition(".")[0]


def rows_of(text):
    # The reader gives no fields for a row that is one NULL.
    return [row or [""] for row in csv.reader(io.StringIO(text))][1:]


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


if __name__ == "__main__":
    folder, night = Path(sys.argv[1]), int(sys.argv[2])
    plaintext = Plaintext(folder, {batch: int(batch.name.removeprefix("night-")) for batch in folder.glob("*/night-*")})
    print(f"rows={plaintext.rows(night)}")
    for query in map(Path, sys.argv[3:]):
        print(f"{query.stem}: {len(plaintext.answer(query.read_text(), night))} rows")
