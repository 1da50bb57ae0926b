//! What the check of keys reads. Earlier batches that are alike are read as one, so that its gates do not grow with their number.

use std::collections::BTreeSet;

use trefoil_bits::bits_for;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Extent, Layout, Schema};

use super::{KeyCheck, UniqueKeys, has_entries};
use crate::convert::Source;
use crate::corrections::erasing::end_to_end;
use crate::corrections::keys::Target;
use crate::corrections::{OWNER_BITS, Stamp, list_planes, named_columns, owners};
use crate::stored::Stored;

/// The rows of one table group or list, from the timelines or from some batches of one hospital.
pub(super) struct Piece<'a> {
    pub extent: Extent,
    pub content: Content<'a>,
    /// 0 for the timelines.
    pub hospital: u32,
    /// The hospital, and whether it is among the [whole](KeyCheck::whole) ones. Their rows in a timeline so match no others.
    pub owner: Vec<Wire>,
    /// An entry applies to the rows whose time is no later than its own.
    pub time: Vec<Wire>,
    pub epoch: usize,
    /// The number of its batch, if that is new.
    pub new_batch: Option<usize>,
    guarded: Option<&'a UniqueKeys>,
}

pub(super) enum Content<'a> {
    /// With the schema that they are encoded under.
    Rows(Stored<'a>, &'a Schema),
    /// The planes of a list, for one of its tables.
    Entries(Vec<Wire>, Target),
}

/// A raw batch as the graph reads it.
struct Member<'a> {
    source: Source<'a>,
    first_dataset: usize,
    /// That of its rows.
    time: usize,
}

impl Piece<'_> {
    /// The tags of its tables whose unique `key` is guarded.
    pub fn guarded_tags(&self, schema: &Schema, key: usize) -> Vec<Wire> {
        let (Content::Rows(rows, own), Some(guarded)) = (&self.content, self.guarded) else {
            return Vec::new();
        };
        let is_guarded =
            |name| schema.table_number(name).is_some_and(|table| guarded.contains(&(table, key)));
        let members = rows.layout.tables.iter().filter(|it| is_guarded(&own.tables[it.table].name));
        members.map(|it| rows.planes[it.tag]).collect()
    }
}

impl KeyCheck<'_> {
    /// All that have rows of these `tables`, or entries for them.
    pub(super) fn pieces(&self, c: &mut Circuit, tables: &BTreeSet<usize>) -> Vec<Piece<'_>> {
        let (mut pieces, compared) = (Vec::new(), self.compared_columns());
        for (first, members) in self.alike_batches() {
            let (Source { schema: own, .. }, stamp @ Stamp { hospital, .. }) = self.batches[first];
            let is_whole = Wire::constant(self.whole.contains(&hospital));
            let piece = |extent, time, content| Piece {
                extent,
                content,
                hospital,
                owner: [word::constant(hospital.into(), OWNER_BITS), vec![is_whole]].concat(),
                time,
                epoch: self.epoch_of(first),
                new_batch: (first < self.new).then_some(first),
                guarded: self.guarded.get(&stamp),
            };
            for group in BTreeSet::from_iter(members.iter().flat_map(|it| self.groups_in(it.source, tables)))
            {
                let layout = &own.table_groups[group].layout;
                let wanted = planes_of(own, layout, &compared);
                let (extent, time, read) = joined(c, &members, group, &wanted);
                let mut planes = vec![Wire::ZERO; layout.batch_planes];
                wanted.into_iter().zip(read).for_each(|(plane, wire)| planes[plane] = wire);
                let rows = Stored { layout, shape: Shape::new(extent.chunks, extent.len), planes };
                pieces.push(piece(extent, time, Content::Rows(rows, own)));
            }
            for (list, group) in own.lists().into_iter().zip(own.table_groups.len()..) {
                let is_used = members.iter().any(|it| it.extent_of(group).is_some());
                for target in Target::all(&list, own, self.schema) {
                    if is_used && tables.contains(&target.table) {
                        let wanted = Vec::from_iter(0..list_planes(own, &list));
                        let (extent, time, planes) = joined(c, &members, group, &wanted);
                        pieces.push(piece(extent, time, Content::Entries(planes, target)));
                    }
                }
            }
        }
        pieces.extend(self.timelines.into_iter().flat_map(|it| self.pieces_of_timelines(c, it, tables)));
        pieces
    }

    fn pieces_of_timelines<'t>(
        &self,
        c: &mut Circuit,
        timelines: Source<'t>,
        tables: &BTreeSet<usize>,
    ) -> Vec<Piece<'t>> {
        let first_dataset: usize = self.batches.iter().map(|(it, _)| it.sizes.table_groups.len()).sum();
        let of_group = |group: usize| {
            let (own, extent) = (timelines.schema, timelines.sizes.table_groups[group]);
            let rows = Stored::new(c, first_dataset + group, &own.table_groups[group].layout, extent);
            let owner = word::resize(&owners(c, own, &rows), OWNER_BITS + 1);
            let content = Content::Rows(rows, own);
            Piece {
                extent,
                content,
                hospital: 0,
                owner,
                time: Vec::new(),
                epoch: 0,
                new_batch: None,
                guarded: None,
            }
        };
        self.groups_in(timelines, tables).into_iter().map(of_group).collect()
    }

    /// Each new batch by itself, and the earlier ones by hospital, schema and guarded keys. With the number of the first.
    fn alike_batches(&self) -> Vec<(usize, Vec<Member<'_>>)> {
        let lists = BTreeSet::from_iter(self.batches.iter().filter(|it| has_entries(it)).map(|it| it.1));
        let (mut sets, mut first_dataset) = (Vec::<(usize, Vec<_>)>::new(), 0);
        for (number, &(source, stamp)) in self.batches.iter().enumerate() {
            let is_alike = |first: usize| {
                let (other, its) = self.batches[first];
                first >= self.new
                    && std::ptr::eq(other.schema, source.schema)
                    && (its.hospital, self.guarded.get(&its)) == (stamp.hospital, self.guarded.get(&stamp))
            };
            let member = Member {
                source,
                first_dataset,
                time: lists.range(Stamp { turn: 0, ..stamp }..=stamp).count(),
            };
            match sets.iter_mut().find(|(first, _)| is_alike(*first)) {
                Some((_, members)) => members.push(member),
                None => sets.push((number, vec![member])),
            }
            first_dataset += source.sizes.table_groups.len();
        }
        sets
    }

    /// The table groups in which `source` has rows of these `tables`.
    fn groups_in(&self, source: Source, tables: &BTreeSet<usize>) -> BTreeSet<usize> {
        let names = tables.iter().map(|&it| &self.schema.tables[it].name).filter(|it| source.rows_of(it) > 0);
        names.filter_map(|name| Some(source.schema.table(name)?.table_group)).collect()
    }

    /// The names of each table and column that is in a unique key or in a list.
    fn compared_columns(&self) -> BTreeSet<(&str, String)> {
        let listed = self.batches.iter().flat_map(|&(batch, _)| named_columns(batch, self.schema));
        let mut names =
            BTreeSet::from_iter(listed.map(|(table, column)| (&*table.name, column.name.clone())));
        for table in &self.schema.tables {
            let columns = table.unique_keys.iter().flat_map(|key| &key.columns);
            names.extend(columns.map(|&it| (&*table.name, table.columns[it].name.clone())));
        }
        names
    }
}

impl Member<'_> {
    fn extent_of(&self, group: usize) -> Option<Extent> {
        self.source.sizes.table_groups.get(group).copied().filter(|extent| extent.rows > 0)
    }
}

/// The tags of a `layout` of the schema `own`, and the planes of these `columns`.
fn planes_of(own: &Schema, layout: &Layout, columns: &BTreeSet<(&str, String)>) -> Vec<usize> {
    let mut planes = BTreeSet::new();
    for member in &layout.tables {
        let table = &own.tables[member.table];
        planes.insert(member.tag);
        for (column, field) in table.columns.iter().zip(&member.columns) {
            if columns.contains(&(&table.name, column.name.clone())) {
                planes.extend(field.value.clone().chain(field.null));
            }
        }
    }
    Vec::from_iter(planes)
}

/// One table group or list of all `members`, end to end: its extent, each row's time, and the `wanted` planes.
fn joined(
    c: &mut Circuit,
    members: &[Member],
    group: usize,
    wanted: &[usize],
) -> (Extent, Vec<Wire>, Vec<Wire>) {
    let mut words = Vec::new();
    for (member, extent) in members.iter().filter_map(|it| Some((it, it.extent_of(group)?))) {
        let (dataset, shape) = (member.first_dataset + group, Shape::new(extent.chunks, extent.len));
        let is_list = group >= member.source.schema.table_groups.len();
        let time = (member.time - usize::from(is_list)) as u128;
        let planes = wanted.iter().map(|&plane| c.stored(dataset, plane, shape));
        words.push((extent, Vec::from_iter(planes.chain(word::constant(time, bits_for(time))))));
    }
    let (extent, mut planes) = if let [only] = &words[..] {
        only.clone()
    } else {
        let (Shape { chunks, len }, planes) = end_to_end(c, &words);
        (Extent { rows: words.iter().map(|it| it.0.rows).sum(), chunks, len, ..words[0].0 }, planes)
    };
    (extent, planes.split_off(wanted.len()), planes)
}
