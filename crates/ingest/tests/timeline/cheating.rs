//! Hospitals that send what no honest uploader would.

use rand::RngExt;
use trefoil_bits::Plane;
use trefoil_gates::Graph;
use trefoil_gates::plain::evaluate;
use trefoil_ingest::{Batch, check_graph};
use trefoil_schema::{Datum, HOSPITAL_COLUMN, Schema, Sizes};

use crate::decode::{self, Row};
use crate::{random_batch, schemas};

const SENDER: u32 = 2;

/// For each table group, its planes with their chunks joined.
type Planes = Vec<Vec<Plane>>;

fn planes_of(batch: &Batch) -> Planes {
    batch.planes.iter().map(|chunks| decode::joined(chunks)).collect()
}

fn passes(graph: &Graph, sizes: &Sizes, planes: &Planes) -> bool {
    let read = |table_group: usize, plane: usize, chunk: usize| {
        planes[table_group][plane]
            .slice(chunk * sizes.table_groups[table_group].len, sizes.table_groups[table_group].len)
    };
    evaluate(graph, read)[0][0].get(0)
}

/// What the check should say of one table group.
fn is_good(schema: &Schema, sizes: &Sizes, table_group: usize, planes: &[Plane]) -> bool {
    let layout = &schema.table_groups[table_group].layout;
    let Some(rows) = decode::rows(schema, layout, planes) else { return false };
    let is_senders = |row: &Row| {
        let column = schema.tables[row.table].column_number(HOSPITAL_COLUMN);
        column.is_none_or(|column| row.values[column] == Datum::Integer(SENDER.into()))
    };
    let count = |table: usize| rows.iter().flatten().filter(|row| row.table == table).count();
    rows.iter().flatten().all(is_senders)
        && (layout.key.is_none() || decode::is_in_order(&rows))
        && layout.tables.iter().all(|member| count(member.table) <= sizes.table_rows[member.table])
        && rows[sizes.table_groups[table_group].rows..].iter().all(Option::is_none)
}

/// A batch of a few short chunks, and its check.
fn small_batch(schema: &Schema, rng: &mut rand::rngs::StdRng) -> (Sizes, Planes, Graph) {
    let (_, batch) = random_batch(rng, schema, SENDER, &[9, 11, 10]);
    let sizes = Sizes::with_chunk_len(schema, vec![11; schema.tables.len()], |_| 8);
    let cut = |(planes, extent): (Vec<Plane>, &trefoil_schema::Extent)| {
        planes.iter().map(|plane| plane.slice(0, extent.chunks * extent.len)).collect()
    };
    let planes = planes_of(&batch).into_iter().zip(&sizes.table_groups).map(cut).collect();
    let graph = check_graph(schema, SENDER, &sizes);
    (sizes, planes, graph)
}

#[test]
fn honest_batches_pass_for_their_sender_alone() {
    for (schema, mut rng) in schemas() {
        for counts in [&[0][..], &[1], &[0, 16], &[20_000, 3, 0]] {
            let (tables, batch) = random_batch(&mut rng, &schema, SENDER, counts);
            let verdict = |hospital| {
                passes(&check_graph(&schema, hospital, &batch.sizes), &batch.sizes, &planes_of(&batch))
            };
            assert!(verdict(SENDER));
            assert_eq!([0, 1, 3, 4].map(verdict), [tables.concat().is_empty(); 4]);
        }
    }
}

#[test]
fn a_flipped_bit_passes_only_if_the_batch_is_still_good() {
    for (schema, mut rng) in schemas() {
        let (sizes, honest, graph) = small_batch(&schema, &mut rng);
        let mut verdicts = [0; 2];
        for (table_group, planes) in honest.iter().enumerate() {
            for (number, plane) in planes.iter().enumerate() {
                for row in (rng.random_range(0..5)..plane.len()).step_by(5) {
                    let mut forged = honest.clone();
                    forged[table_group][number] = plane ^ &Plane::from_fn(plane.len(), |place| place == row);
                    let verdict = passes(&graph, &sizes, &forged);
                    assert_eq!(
                        verdict,
                        is_good(&schema, &sizes, table_group, &forged[table_group]),
                        "plane {number}, row {row}"
                    );
                    verdicts[usize::from(verdict)] += 1;
                }
            }
        }
        assert!(verdicts.iter().all(|&count| count > 100), "{verdicts:?}");
    }
}

#[test]
fn swapped_or_repeated_rows_pass_only_if_the_batch_is_still_good() {
    for (schema, mut rng) in schemas() {
        let (sizes, honest, graph) = small_batch(&schema, &mut rng);
        for (table_group, planes) in honest.iter().enumerate() {
            for (row, is_swap) in (1..planes[0].len()).flat_map(|row| [(row, false), (row, true)]) {
                let source = |place: usize| match place {
                    _ if place == row => row - 1,
                    _ if place == row - 1 && is_swap => row,
                    _ => place,
                };
                let mut forged = honest.clone();
                forged[table_group] =
                    planes.iter().map(|p| Plane::from_fn(p.len(), |place| p.get(source(place)))).collect();
                assert_eq!(
                    passes(&graph, &sizes, &forged),
                    is_good(&schema, &sizes, table_group, &forged[table_group])
                );
            }
        }
    }
}

#[test]
fn a_table_cannot_borrow_from_the_bound_of_another() {
    let [(schema, mut rng), _] = schemas();
    let (_, batch) = random_batch(&mut rng, &schema, SENDER, &[17, 16, 16]);
    for (declared, is_good) in [([32, 16, 16], true), ([16, 32, 16], false)] {
        let sizes = Sizes::new(&schema, declared.to_vec());
        assert_eq!(passes(&check_graph(&schema, SENDER, &sizes), &sizes, &planes_of(&batch)), is_good);
    }
}
