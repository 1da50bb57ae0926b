//! Packing into blocks, the merges that follow it, and the test for room.

use rand::SeedableRng;
use rand::rngs::StdRng;
use trefoil_ingest::{Batch, BatchBuilder};
use trefoil_schema::{Capacity, Datum, Packing, Schema};

use crate::evolution::random_value;
use crate::merging::Snapshot;
use crate::{Tables, random_batch, schemas};

/// Two tables that are quick to merge.
const NARROW: &str = "
    CREATE TABLE people (k INT NOT NULL CHECK (k BETWEEN 0 AND 65535));
    CREATE TABLE visits (k INT NOT NULL CHECK (k BETWEEN 0 AND 65535), day INT NOT NULL CHECK (day BETWEEN 0 AND 3));
    CREATE INDEX ON people (k); CREATE INDEX ON visits (k, day);";

fn declared(schema: &Schema, block: usize, percent: usize) -> Schema {
    let groups = schema.table_groups.iter().filter(|group| group.can_have_blocks());
    let capacities: Vec<_> =
        groups.map(|group| Capacity { key: group.name.clone(), block, percent, measured_at: 0 }).collect();
    schema.clone().with_capacities(&capacities).unwrap()
}

/// A batch with one visit for each of `keys`.
fn visits(schema: &Schema, keys: impl Iterator<Item = usize>) -> (Tables, Batch) {
    let (mut builder, mut rng) = (BatchBuilder::new(schema, 1), StdRng::seed_from_u64(1));
    let row = |key| vec![Datum::Integer(key as i64), random_value(&mut rng, &schema.tables[1].columns[1], 1)];
    let rows: Vec<_> = keys.map(row).collect();
    rows.iter().for_each(|row| builder.push(1, row).unwrap());
    (vec![Vec::new(), rows], builder.finish().unwrap())
}

fn loaded(schema: &Schema, keys: impl Iterator<Item = usize>) -> (Tables, Snapshot) {
    let (mut snapshot, (tables, batch)) = (Snapshot::empty(schema), visits(schema, keys));
    snapshot.merge(&[batch]);
    (tables, snapshot)
}

#[test]
fn blocks_last_through_small_uploads_and_are_made_again_after_large_ones() {
    let nights: [(&[&[usize]], Packing); 6] = [
        (&[&[700, 2000], &[300]], Packing::Due),
        (&[&[2], &[0, 3]], Packing::Complete),
        (&[&[0]], Packing::Complete),
        (&[&[1, 0]], Packing::Complete),
        (&[&[3000]], Packing::Due),
        (&[&[5]], Packing::Complete),
    ];
    for ((schema, mut rng), block) in schemas().into_iter().zip([8, 2]) {
        let schema = declared(&schema, block, 75 * block);
        let mut snapshot = Snapshot::empty(&schema);
        let mut all: Tables = vec![Vec::new(); schema.tables.len()];
        for (night, packing) in nights {
            let mut batches = Vec::new();
            for (counts, hospital) in night.iter().zip(1..) {
                let (tables, batch) = random_batch(&mut rng, &schema, hospital, counts);
                all.iter_mut().zip(tables).for_each(|(all, rows)| all.extend(rows));
                batches.push(batch);
            }
            snapshot.merge(&batches);
            assert_eq!(snapshot.sizes.packing, packing, "{night:?}");
            snapshot.assert_holds(&all);
            if packing == Packing::Due {
                assert!(snapshot.fits(0));
                snapshot.pack();
                snapshot.assert_holds(&all);
            }
            assert_eq!(snapshot.sizes.table_groups[0].block, block);
        }
        // Other blocks, and then none.
        for (next, packing) in [
            (declared(&schema, 4, 400), Packing::Due),
            (declared(&schema, 4, 400).with_capacities(&[]).unwrap(), Packing::Complete),
        ] {
            snapshot.merge_under(&next, &[]);
            assert_eq!((snapshot.sizes.packing, snapshot.sizes.table_groups[0].block), (packing, 1));
            snapshot.pack();
            snapshot.assert_holds(&all);
        }
    }
}

#[test]
fn one_giant_patient_fits() {
    let schema = declared(&Schema::parse(NARROW, 1).unwrap(), 8, 100);
    let (tables, mut snapshot) = loaded(&schema, std::iter::repeat_n(7, 300_001));
    assert!(snapshot.fits(0));
    snapshot.pack();
    assert!(snapshot.sizes.table_groups[0].chunks > 8);
    snapshot.assert_holds(&tables);
}

#[test]
fn patients_of_one_row_fit_only_if_that_is_declared_and_are_kept_either_way() {
    let schema = Schema::parse(NARROW, 1).unwrap();
    let (tables, mut roomy) = loaded(&declared(&schema, 4, 400), 0..30_000);
    assert!(roomy.fits(0));
    roomy.pack();
    roomy.assert_holds(&tables);

    let (_, mut tight) = loaded(&declared(&schema, 4, 120), 0..30_000);
    assert!(!tight.fits(0));
    for _ in 0..2 {
        tight.merge(&[]);
        assert_eq!((tight.sizes.packing, tight.sizes.table_groups[0].block), (Packing::Lapsed, 1));
        tight.assert_holds(&tables);
    }
}

/// A hospital plants patients until one block more would not fit, to learn whether a victim is known elsewhere.
#[test]
fn planted_rows_cannot_steer_the_bit_to_tell_of_one_patient() {
    const ROWS: usize = 1 << 14;
    const DRAWS: u8 = 200;
    let schema = declared(&Schema::parse(NARROW, 1).unwrap(), 4, 100);
    let (blocks, step) = (schema.capacities[0].room(ROWS) / 4, schema.capacities[0].noise_step(ROWS));
    // So many patients of one row, and one with all the other rows.
    let needs = |singles: usize| singles + (ROWS - singles).div_ceil(4);
    let bits = |needed: usize| -> Vec<bool> {
        let singles = (0..ROWS).find(|&singles| needs(singles) == needed).unwrap();
        let (_, snapshot) = loaded(&schema, (0..ROWS).map(|row| row.min(singles)));
        (0..DRAWS).map(|seed| snapshot.fits(seed)).collect()
    };
    let passed = |bits: &[bool]| bits.iter().filter(|&&bit| bit).count();
    assert_eq!(passed(&bits(blocks + 1)), 0, "rows would be lost");
    assert!(passed(&bits(blocks)) <= 3, "the edge shows");
    let (with, without) = (bits(blocks - step), bits(blocks - step - 1));
    assert!((75..125).contains(&passed(&with)), "the noise does not halve in a step");
    assert!(with.iter().zip(&without).filter(|(a, b)| a != b).count() <= 3, "one block shows");
    assert!((135..165).contains(&passed(&bits(blocks - 2 * step))));
}
