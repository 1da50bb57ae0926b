//! Each message of each task of a whole graph is altered in turn, and an honest party must notice.

use trefoil_bits::Plane;
use trefoil_circuits::sort::compact;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Graph, Shape, Wire};
use trefoil_mpc::testing::World;
use trefoil_mpc::{Shared, reconstruct, split};
use trefoil_schema::{Schema, Sizes};
use trefoil_structures::{WayToKeys, build_structures};

use crate::shuffle::{follows_handshake, is_tampering, others, recording, secret};

/// For each plane and chunk, the shares of each party.
type Dataset = Vec<Vec<[Shared; 3]>>;

/// Returns the outputs of the honest run.
fn attack(graph: &Graph, stored: impl Fn(usize, usize, usize) -> [Shared; 3]) -> Vec<Dataset> {
    let mut attacks = [0; 3];
    let outputs = World::default().evaluate_showing(graph, stored, |attempt| {
        let (world, log) = recording(|_, _| {});
        assert!(attempt(&world).iter().all(Result::is_ok));
        for (target, _) in log.lock().unwrap().clone().into_iter().filter(|(at, _)| follows_handshake(at)) {
            let outcomes = attempt(&World::with_hook(move |at, bytes| bytes[0] ^= u8::from(at == target)));
            assert!(others(target.from, &outcomes).any(is_tampering), "{target:?}");
            attacks[target.from.index()] += 1;
        }
    });
    assert!(attacks.iter().all(|&count| count > 10), "{attacks:?}");
    outputs.unwrap()
}

fn bits(chunks: &[[Shared; 3]]) -> Vec<bool> {
    let planes = chunks.iter().map(|held| reconstruct(held.each_ref()).unwrap());
    planes.flat_map(|plane| Vec::from_iter((0..plane.len()).map(|row| plane.get(row)))).collect()
}

#[test]
fn no_false_message_gets_through_a_compaction_by_blocks_or_reaches_its_payload() {
    let (shape, mut c) = (Shape::new(2, 256), Circuit::new());
    c.shuffles = Shuffles::Always;
    let wires = Vec::from_iter((0..4).map(|plane| c.stored(0, plane, shape)));
    let packed = compact(&mut c, shape, wires[0], &wires[1..], shape).wires;
    let outputs =
        attack(&c.finish(&[(shape, packed)]), |_, plane, chunk| split(&secret(plane, chunk, shape.len)));

    let bit = |plane, row| secret(plane, row / shape.len, shape.len).get(row % shape.len);
    for (plane, output) in (1..).zip(&outputs[0]) {
        let mut kept =
            Vec::from_iter((0..shape.rows()).filter(|&row| bit(0, row)).map(|row| bit(plane, row)));
        kept.resize(shape.rows(), false);
        assert_eq!(bits(output), kept);
    }
}

#[test]
fn no_false_message_gets_through_the_making_of_a_timeline_of_keys_or_a_way_to_it() {
    const ROWS_OF_A_KEY: usize = 5;
    let ddl = "CREATE TABLE visits (person INT NOT NULL CHECK (person BETWEEN 0 AND 127)); CREATE INDEX ON visits (person);";
    let (schema, timeline) = (Schema::parse(ddl, 1).unwrap(), Shape::new(2, 256));
    let sizes = Sizes::with_chunk_len(&schema, vec![timeline.rows()], |_| timeline.len);
    let sizes = Sizes { keys: [(0, 128)].into(), ..sizes }.with_every_structure(&schema);
    let (layout, (structure, _)) = (&schema.table_groups[0].layout, sizes.keys_of(0).unwrap());
    let in_timeline = |plane: usize, chunk: usize| {
        split(&match plane {
            _ if Some(plane) == layout.first_of_key => {
                Plane::from_fn(timeline.len, |row| (chunk * timeline.len + row).is_multiple_of(ROWS_OF_A_KEY))
            }
            _ if plane == layout.tables[0].tag => Plane::from_fn(timeline.len, |_| true),
            _ => secret(plane, chunk, timeline.len),
        })
    };

    let mut c = Circuit::new();
    let planes = Vec::from_iter((0..layout.planes).map(|plane| c.stored(0, plane, timeline)));
    let (numbers, outputs): (Vec<usize>, Vec<(Shape, Vec<Wire>)>) =
        build_structures(&mut c, &schema, &sizes, &[structure], &planes).into_iter().unzip();
    let made = attack(&c.finish(&outputs), |_, plane, chunk| in_timeline(plane, chunk));

    // A set has no stored move, and sets switches of its own.
    for rows in [sizes.clone(), sizes.clone().without_derived_structures()] {
        let mut c = Circuit::new();
        let way = WayToKeys::new(&mut c, &schema, [&sizes, &rows], 0).unwrap();
        let payload = c.stored(0, layout.planes, timeline);
        let moved = way.of_first_rows(&mut c, &[payload]);
        let answer = attack(&c.finish(&[(way.shape, moved)]), |dataset, plane, chunk| {
            match numbers.iter().position(|&number| number == dataset) {
                Some(place) => made[place][plane][chunk].clone(),
                None => in_timeline(plane, chunk),
            }
        });
        let payload = bits(&[0, 1].map(|chunk| in_timeline(layout.planes, chunk)));
        let real = bits(&answer[0][0]).into_iter().zip(bits(&answer[0][1])).filter(|(_, is_real)| *is_real);
        assert!(real.map(|(bit, _)| bit).eq(payload.into_iter().step_by(ROWS_OF_A_KEY)));
    }
}
