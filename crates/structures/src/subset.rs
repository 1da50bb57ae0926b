//! The rows of some tables or partitions, in the timeline's order: a *stored set*, or with switches a *projection*.
//!
//! The dataset has the copied planes, in the order of their numbers. It is the timeline that those rows alone would have.

use trefoil_circuits::compaction_network::CompactionNetwork;
use trefoil_circuits::packed_planes::{PackedPlanes, PackedRange};
use trefoil_circuits::sort::compact_in_turns;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{DerivedColumn, Schema, SizedSet, Structure};

use crate::moves::Move;
use crate::{Building, SetPlanes, Stored, Way, shape_of};

/// A merge shuffles at most so many planes at once, which is about as many as the sort for a stored order does.
const PLANES_A_TURN: usize = 96;

pub(crate) struct Subset {
    rows: SizedSet,
    planes: Vec<usize>,
    dataset: usize,
    switches: Option<Switches>,
    /// With the flag of the timeline's rows that are its own.
    moves: Option<(Move, Wire)>,
}

/// The stored switches of the network that takes one table's rows out of the timeline.
struct Switches {
    network: CompactionNetwork,
    /// Their dataset has the timeline's shape.
    dataset: usize,
    timeline: Shape,
    packing: PackedPlanes,
    layers: Vec<PackedRange>,
    /// The table's tag in the timeline.
    marked: Wire,
}

impl Subset {
    pub fn new(
        c: &mut Circuit,
        schema: &Schema,
        timeline: Shape,
        structure: &Structure,
        rows: &SizedSet,
    ) -> Subset {
        let layout = &schema.table_groups[rows.table_group].layout;
        let moves = Move::of(structure, timeline, [timeline, shape_of(rows.extent)]).map(|moves| {
            let planes =
                (0..layout.batch_planes).map(|plane| (plane, c.stored(rows.table_group, plane, timeline)));
            (moves, SetPlanes { shape: timeline, planes: planes.collect() }.has_rows_of(c, schema, rows))
        });
        let switches = structure.switches.zip(structure.projected_table()).map(|(dataset, table)| {
            let (network, mut packing) =
                (CompactionNetwork::new(timeline, shape_of(rows.extent)), PackedPlanes::new(timeline));
            let layers = network.switch_shapes().map(|shape| packing.reserve(shape)).collect();
            let marked = c.stored(rows.table_group, layout.member(table).tag, timeline);
            Switches { network, dataset, timeline, packing, layers, marked }
        });
        Subset {
            rows: rows.clone(),
            planes: structure.planes.clone(),
            dataset: structure.dataset,
            switches,
            moves,
        }
    }

    /// Cuts the rows from the smallest earlier set that has all they need, or else from the timeline.
    fn build_by_shuffling(&self, c: &mut Circuit, from: &mut Building<'_>) -> Vec<Wire> {
        let cut = |c: &mut Circuit, source: SetPlanes| {
            source.cut_to_store(c, from.schema, &self.rows, &self.planes, |c, keep, wires, shape| {
                // The first turn has only the places. Whatever went with them would be kept for as long as they are.
                let even = wires.len().div_ceil(wires.len().div_ceil(PLANES_A_TURN));
                let turns = Vec::from_iter([&[][..]].into_iter().chain(wires.chunks(even)));
                compact_in_turns(c, source.shape, keep, &turns, shape).wires
            })
        };
        let mut larger = from.sets.iter().rev().filter(|(set, _)| set.covers(&self.rows.set));
        let of_larger = larger.find_map(|(_, set)| {
            let source = set.after(c, from.latest);
            cut(c, source)
        });
        let set = of_larger.unwrap_or_else(|| {
            let source = from.timeline(c);
            cut(c, source).expect("the timeline has every plane")
        });
        from.sets.push((self.rows.set.clone(), set.clone()));
        set.planes.into_values().collect()
    }

    /// The timeline gets the rows' records, since it costs less to move them than to find them among all rows.
    fn build_by_switches(
        &self,
        c: &mut Circuit,
        from: &mut Building<'_>,
        stored: &Switches,
    ) -> Vec<Vec<Wire>> {
        let (network, mut switches, mut marked) = (stored.network, Vec::new(), Wire::ZERO);
        let set =
            from.timeline(c).cut_to_store(c, from.schema, &self.rows, &self.planes, |c, keep, wires, _| {
                (switches, marked) = (network.switches(c, keep), keep);
                // A masked plane that was made any sooner would wait between stages.
                let latest = wires.iter().copied().max_by_key(|&wire| c.depth(wire)).unwrap_or(keep);
                let wires = Vec::from_iter(wires.iter().map(|&wire| c.after(wire, latest)));
                let own = word::mask(c, keep, &wires);
                network.narrow(c, &switches, &own)
            });
        let planes = set.expect("the timeline has every plane").planes;
        let packed = stored.packing.pack(c, &Vec::from_iter(stored.layers.iter().zip(switches.clone())));
        let way = Way::Switches { network, switches, marked };
        for (derived, plane) in from.layout.derived_planes() {
            if let (DerivedColumn::Record { .. }, Some(&record)) = (derived, planes.get(&plane)) {
                from.derived.insert(plane, way.back(c, &[record])[0]);
            }
        }
        vec![planes.into_values().collect(), packed]
    }
}

impl Stored for Subset {
    fn shape(&self) -> Shape {
        shape_of(self.rows.extent)
    }

    fn plane_counts(&self) -> Vec<usize> {
        let switches = self.switches.as_ref().map(|it| it.packing.planes());
        [self.planes.len()]
            .into_iter()
            .chain(switches)
            .chain(self.moves.map(|it| it.0.plane_count()))
            .collect()
    }

    fn build(&self, c: &mut Circuit, from: &mut Building<'_>) -> Vec<Vec<Wire>> {
        let mut datasets = match &self.switches {
            Some(switches) => self.build_by_switches(c, from, switches),
            None => vec![self.build_by_shuffling(c, from)],
        };
        datasets.extend(self.moves.map(|(moves, _)| {
            let keep = from.timeline(c).has_rows_of(c, from.schema, &self.rows);
            moves.build_to_front(c, keep)
        }));
        datasets
    }

    fn copy(&self, c: &mut Circuit, plane: usize) -> Option<Wire> {
        Some(c.stored(self.dataset, self.planes.binary_search(&plane).ok()?, self.shape()))
    }

    fn way(&self, c: &mut Circuit) -> Option<Way> {
        let switches = self.switches.as_ref().map(
            |&Switches { network, dataset, timeline, ref layers, marked, .. }| {
                let read = |layer: &PackedRange| layer.read(c, |c, plane| c.stored(dataset, plane, timeline));
                Way::Switches { network, switches: layers.iter().map(read).collect(), marked }
            },
        );
        let stored =
            self.moves.and_then(|(moves, marked)| Some(Way::Stored { moves: moves.load(c)?, marked }));
        Way::either(switches, stored)
    }
}
