//! The rows of some tables or partitions, in the timeline's order: a *stored set*, or with switches a *projection*.
//!
//! The dataset has the copied planes, in the order of their numbers. It is the timeline that those rows alone would have.

use std::collections::BTreeSet;

use trefoil_circuits::compact::{Packed, compact};
use trefoil_circuits::compaction_network::{CompactionNetwork, compact_in_strips};
use trefoil_circuits::expand::everywhere;
use trefoil_circuits::packed_planes::{PackedPlanes, PackedRange};
use trefoil_circuits::scattering::{PLANES_A_TURN, Scattering};
use trefoil_circuits::sort::compact_in_turns;
use trefoil_circuits::splice::{Added, Splice};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{DerivedColumn, Schema, SizedSet, Structure};

use crate::moves::Move;
use crate::{Building, Night, SetPlanes, Side, Stored, Way, as_kind, shape_of};

pub(crate) struct Subset {
    rows: SizedSet,
    planes: Vec<usize>,
    dataset: usize,
    switches: Option<Switches>,
    /// With the numbers of its tables' tags.
    moves: Option<(Move, Vec<usize>)>,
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
        let tags = Vec::from_iter(rows.set.0.keys().map(|&table| layout.member(table).tag));
        let moves =
            Move::of(structure, timeline, [timeline, shape_of(rows.extent)]).map(|moves| (moves, tags));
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
    fn build_by_shuffling(&self, c: &mut Circuit, from: &mut Building<'_>) -> SetPlanes {
        let cut = |c: &mut Circuit, source: SetPlanes| {
            source.cut_to_store(c, from.schema, &self.rows, &self.planes, |c, keep, _, wires, shape| {
                // The first turn has only the places. Whatever went with them would be kept for as long as they are.
                let even = wires.len().div_ceil(wires.len().div_ceil(PLANES_A_TURN));
                let turns = Vec::from_iter([&[][..]].into_iter().chain(wires.chunks(even)));
                Some(compact_in_turns(c, source.shape, keep, &turns, shape).wires)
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
        set
    }

    /// The wires of the `timeline` in the rows with `keep`, by switches. A projection stores those.
    fn narrowed(&self, c: &mut Circuit, timeline: Shape, keep: Wire, wires: &[Wire]) -> Vec<Wire> {
        let Some(Switches { network, .. }) = self.switches else {
            return compact_in_strips(c, timeline, keep, wires, self.shape());
        };
        let switches = network.switches(c, keep);
        // A masked plane that was made any sooner would wait between stages.
        let latest = wires.iter().copied().max_by_key(|&wire| c.depth(wire)).unwrap_or(keep);
        let wires = Vec::from_iter(wires.iter().map(|&wire| c.after(wire, latest)));
        let own = word::mask(c, keep, &wires);
        network.narrow(c, &switches, &own)
    }

    /// The planes with these `numbers`, from the `earlier` copies and the night's own rows. `is_added` flags those rows here.
    fn spliced(
        &self,
        c: &mut Circuit,
        schema: &Schema,
        (earlier, night): (&Subset, &Night),
        numbers: &BTreeSet<usize>,
        is_added: Wire,
    ) -> Option<Vec<Wire>> {
        let mut old = numbers.iter().map(|&plane| earlier.copy(c, plane)).collect::<Option<Vec<_>>>()?;
        let [was_kept, is_kept] = [&night.old, &night.added].map(|Side { rows, .. }| {
            let planes = rows.payload.iter().copied().enumerate().collect();
            SetPlanes { shape: rows.shape, planes }.has_rows_of(c, schema, &self.rows)
        });
        if night.takes_rows_out() {
            let stays = earlier.narrowed(c, night.old.rows.shape, was_kept, &[night.old.stays])[0];
            let planes = Vec::from_iter(old.iter().map(|&wire| [wire]));
            old = Scattering::to_front(c, earlier.shape(), stays, earlier.shape())
                .forward(c, &planes, stays, is_added);
        }
        let (short, is_kept) = (night.added.rows.shape, c.and(is_kept, night.added.stays));
        let added = Vec::from_iter(numbers.iter().map(|&plane| night.added.rows.payload[plane]));
        let Packed { valid, wires } = compact(c, short, is_kept, &added, short);
        let splice = Splice::new(c, earlier.shape(), Added { len: short.len, valid }, is_added, self.shape());
        // Otherwise the stage that makes a plane would hand on a shifted copy too.
        Some(splice.forward(c, &old, &wires, Wire::ZERO).into_iter().map(|wire| c.cut(wire)).collect())
    }

    /// Its datasets, given the copies. The timeline gets a projection's records, since it costs less to move them than to
    /// find them among all rows.
    fn datasets(&self, c: &mut Circuit, from: &mut Building<'_>, copies: SetPlanes) -> Vec<Vec<Wire>> {
        let keep = from.timeline(c).has_rows_of(c, from.schema, &self.rows);
        let packed = self.switches.as_ref().map(|&Switches { network, ref packing, ref layers, .. }| {
            let switches = network.switches(c, keep);
            let packed = packing.pack(c, &Vec::from_iter(layers.iter().zip(switches.clone())));
            let way = Way::Switches { network, switches, marked: keep };
            for (derived, plane) in from.layout.derived_planes() {
                if let (DerivedColumn::Record { .. }, Some(&record)) = (derived, copies.planes.get(&plane)) {
                    from.derived.insert(plane, way.back(c, &[record])[0]);
                }
            }
            packed
        });
        let moves = self.moves.as_ref().map(|(moves, _)| moves.build_to_front(c, keep));
        [copies.planes.into_values().collect()].into_iter().chain(packed).chain(moves).collect()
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
            .chain(self.moves.as_ref().map(|it| it.0.plane_count()))
            .collect()
    }

    fn build(&self, c: &mut Circuit, from: &mut Building<'_>) -> Vec<Vec<Wire>> {
        let copies = if self.switches.is_some() {
            let timeline = from.timeline(c);
            let copies =
                timeline.cut_to_store(c, from.schema, &self.rows, &self.planes, |c, keep, _, wires, _| {
                    Some(self.narrowed(c, timeline.shape, keep, wires))
                });
            copies.expect("the timeline has every plane")
        } else {
            self.build_by_shuffling(c, from)
        };
        self.datasets(c, from, copies)
    }

    /// Only two flags are cut from the timeline: where keys begin, and which rows are added.
    fn keep_up(
        &self,
        c: &mut Circuit,
        from: &mut Building<'_>,
        earlier: &dyn Stored,
        night: &Night,
    ) -> Option<Vec<Vec<Wire>>> {
        let (earlier, timeline) = (as_kind::<Subset>(earlier), from.timeline(c));
        let mut copies = timeline.cut_to_store(
            c,
            from.schema,
            &self.rows,
            &self.planes,
            |c, keep, numbers, wires, _| {
                let flags = [&[from.is_added], &wires[numbers.len()..]].concat();
                let flags = self.narrowed(c, timeline.shape, keep, &flags);
                Some(
                    [&self.spliced(c, from.schema, (earlier, night), numbers, flags[0])?, &flags[1..]]
                        .concat(),
                )
            },
        )?;
        // Rows that a false bound has once cut off do not come back.
        let plane = from.layout.overflow_plane();
        if let Some(has_overflowed) = copies.planes.get_mut(&plane) {
            let (earlier_shape, earlier) = (earlier.shape(), earlier.copy(c, plane)?);
            let earlier = c.rechunk(earlier_shape, earlier, Shape::single(1));
            let earlier = everywhere(c, self.shape(), earlier);
            *has_overflowed = c.or(*has_overflowed, earlier);
        }
        Some(self.datasets(c, from, copies))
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
        let stored = self.moves.as_ref().and_then(|(moves, tags)| {
            let tags = tags.iter().map(|&tag| self.copy(c, tag)).collect::<Option<Vec<_>>>()?;
            Some(Way::Stored { moves: moves.load(c)?, is_real: c.xor_all(&tags) })
        });
        Way::either(switches, stored)
    }
}
