"""The right answers: DuckDB over the files of `trefoil synth`, and the comparison with Trefoil's CSV."""

import csv
import hashlib
import io
import math
import pickle
import re
from decimal import Decimal
from pathlib import Path

import duckdb

SCHEMA = Path(__file__).resolve().parent.parent / "workload/schema.sql"


class Plaintext:
    """`batches` maps each batch's folder to the snapshot that added it. Answers are kept in the folder `kept`."""

    def __init__(self, batches, kept):
        self.batches, self.kept = batches, kept
        self.database = duckdb.connect()
        self.database.execute("SET integer_division = true; SET default_null_order = 'postgres'")
        self.database.execute("SET enable_progress_bar = false")
        kept.mkdir(exist_ok=True)

    def files(self, snapshot):
        files = {folder: list(folder.glob("*.parquet")) for folder, added in self.batches.items() if added <= snapshot}
        for folder in (folder for folder in files if not files[folder]):
            raise SystemExit(f"the network has a batch whose files are not in {folder}")
        return sorted(file.resolve() for some in files.values() for file in some)

    def tables(self, snapshot):
        """Each table's name and its SELECT. The files' integers are all BIGINT, which DuckDB will not add to a date."""
        files, declared = self.files(snapshot), dict(re.findall(r"(\w+) +(SMALLINT|INTEGER)", SCHEMA.read_text()))
        for table in {file.stem for file in files}:
            source = f"FROM read_parquet({[str(file) for file in files if file.stem == table]}, union_by_name = true)"
            names = self.database.sql(source).columns
            columns = (f"{name}::{declared[name]} AS {name}" if name in declared else name for name in names)
            yield table, f"SELECT {', '.join(columns)} {source}"

    def answer(self, sql, snapshot):
        files = self.files(snapshot)
        question = repr((sql, [(str(file), file.stat().st_mtime_ns) for file in files]))
        kept = self.kept / hashlib.sha256(question.encode()).hexdigest()
        if not kept.exists():
            for table, select in self.tables(snapshot):
                self.database.execute(f"CREATE OR REPLACE VIEW {table} AS {select}")
            kept.write_bytes(pickle.dumps(self.database.execute(sql).fetchall()))
        return pickle.loads(kept.read_bytes())

    def rows(self, snapshot):
        tables = sorted({file.stem for file in self.files(snapshot)})
        return sum(self.answer(f"SELECT count(*) FROM {table}", snapshot)[0][0] for table in tables)

    def difference(self, sql, snapshot, text):
        """Says how the CSV `text` differs from the right answer, or returns None."""
        right = self.answer(sql, snapshot)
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
