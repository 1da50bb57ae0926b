#!/usr/bin/env python3
"""Writes one region's part of a network that is too large for one run of workload/analysts/generate.sql.

A region has its own hospitals, patients and encounters, so each can be made on the machine that uploads it. Its files are
DIR/hospital-H/night-N/TABLE.parquet, as those of `trefoil synth` are. The same arguments give the same rows.
With --updates, a night's encounters are in encounters.update.parquet, and correct some earlier visits too.
"""

import argparse
from pathlib import Path

import duckdb

GENERATOR = Path(__file__).resolve().parent.parent / "workload/analysts/generate.sql"
# The generator's encounter number k has the id k * ID_STEP % ID_RANGE.
ID_STEP, ID_RANGE = 84950723417, 1 << 40
# A night of updates corrects one in so many of the first load's visits.
CORRECTED = 8000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dir", type=Path)
    parser.add_argument("region", type=int, help="from 0")
    parser.add_argument("--encounters", type=int, required=True, help="in each region")
    parser.add_argument("--hospitals", type=int, default=18, choices=range(1, 19), metavar="N", help="in each region (default 18)")
    parser.add_argument("--nights", type=int, default=1, choices=range(8), metavar="N", help="after the first load (default 1)")
    parser.add_argument("--updates", action="store_true", help="the nights' encounters are for `upload --update`")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    region, first_hospital = options.region, 1 + options.region * options.hospitals

    database = duckdb.connect()
    database.execute(f"SET enable_progress_bar = false; SET VARIABLE encounters = {options.encounters}; SET VARIABLE seed = {options.seed << 20 | region}")
    database.execute(GENERATOR.read_text())
    patient, hospital = f"xor(patient_id, {region << 32}) AS patient_id", f"({first_hospital} + hospital_id % {options.hospitals})::SMALLINT AS hospital_id"
    encounter = f"(encounter_id + {region * options.encounters * ID_STEP % ID_RANGE}) % {ID_RANGE} AS encounter_id"
    for table in ["patients", "encounters", "medications"]:
        renumbered = ", ".join([patient, hospital] + ([] if table == "patients" else [encounter]))
        rows = database.sql(f"SELECT * REPLACE ({renumbered}) FROM gen_{table}")
        for number in range(first_hospital, first_hospital + options.hospitals):
            for night in range(1 + options.nights):
                folder = options.dir / f"hospital-{number}/night-{night}"
                folder.mkdir(parents=True, exist_ok=True)
                batch = rows.filter(f"hospital_id = {number} AND night = {night}").select("* EXCLUDE (night)")
                is_update = options.updates and night > 0 and table == "encounters"
                if is_update:
                    earlier = rows.filter(f"hospital_id = {number} AND night = 0 AND hash(encounter_id) % {CORRECTED} = {night}")
                    changes = "admit_date + (admit_date < DATE '2026-01-01')::INTEGER AS admit_date, (dx_group % 530 + 1)::SMALLINT AS dx_group"
                    batch = batch.union(earlier.select(f"* EXCLUDE (night) REPLACE ({changes})"))
                batch.write_parquet(str(folder / f"{table}{'.update' * is_update}.parquet"), compression="zstd")


if __name__ == "__main__":
    main()
