//! Taking out the rows that hospitals' secret lists name. `crates/ingest/README.md` has the argument.
//!
//! Each entry of a list becomes a *tombstone*: a row of its table that has only the key. Rows and tombstones are merged
//! together, each with a stamp that says whose it is and how early. `matching` finds the rows that a later tombstone
//! of their own hospital names, and one compaction takes those out, and the tombstones too.

mod by_order;
mod erasing;
mod keys;
mod listed;
mod matching;
mod repeats;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use trefoil_bits::bits_for;
use trefoil_circuits::compaction_network::compact_in_strips;
use trefoil_circuits::compare::equal_constant;
use trefoil_circuits::sort::{Rows, compact_in_turns, would_shuffle};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Route, Shape, Wire};
use trefoil_schema::{Column, Encoding, Extent, HOSPITAL_COLUMN, Layout, List, Schema, Sizes, Table};

pub(crate) use self::by_order::Order;
pub use self::erasing::{Erasing, RawBatch, RewriteSize, needs_earlier_batches};
use self::keys::{KeyColumn, Target};
pub use self::listed::{COUNT_BITS, ListCount, RECENT_LISTS};
pub use self::repeats::{KeyCheck, UniqueKeys, keyed_tables};
use crate::convert::value::add_constant;
use crate::convert::{Run, Source};
use crate::runs::{Merged, appended};
use crate::splice::Base;
use crate::stored::Stored;

/// Bits that are zero in every row cost nothing.
const OWNER_BITS: usize = u32::BITS as usize;
/// A task of a shuffle holds all planes that it moves, of up to 2^21 rows.
const PLANES_PER_SHUFFLE: usize = 512;

/// Who sent a batch, and its place among that hospital's batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    /// The number in its sender's certificate.
    pub hospital: u32,
    /// Its lists apply to the batches whose turn is lower.
    pub turn: usize,
}

impl Stamp {
    /// Later than the turn of any rows.
    const STANDING: usize = usize::MAX / 2;

    /// The stamp of a list of patients that applies to its hospital's later batches too.
    pub fn standing(self) -> Self {
        Self { turn: Self::STANDING + self.turn, ..self }
    }
}

/// The lists that a merge applies. Each applies to the old timelines, and to its hospital's earlier batches.
#[derive(Clone, Debug, Default)]
pub struct Corrections<'a> {
    /// For each batch of the merge, unless no list is to reach it.
    pub stamps: Vec<Option<Stamp>>,
    /// Batches that [have lists](batch_schema). The graph reads all their datasets after those of the merge's batches.
    pub lists: Vec<(Source<'a>, Stamp)>,
    /// All batches that the old timelines have of some hospitals. The rows of those hospitals are taken out, and the
    /// sizes shrink by these batches', which are not read. An [ownerless table](ownerless_tables) loses all its rows or none.
    pub leaving: Vec<(Source<'a>, Stamp)>,
    /// If any leave, all other batches of the old timelines. They are not read either.
    pub staying: Vec<Source<'a>>,
    /// Whether the job reads a part. Its salts give the seeds of shuffles, as those of a timeline do.
    pub has_part: bool,
}

impl Corrections<'_> {
    /// The padded rows that leave the table with this name.
    pub(crate) fn rows_leaving(&self, table: &str) -> usize {
        self.leaving.iter().map(|(batch, _)| batch.rows_of(table)).sum()
    }
}

/// The tables of a batch of these sizes: those of its `schema`, and the [lists](Schema::with_lists) if it has any.
pub fn batch_schema<'a>(schema: &'a Schema, sizes: &Sizes) -> Cow<'a, Schema> {
    match sizes.table_rows.len().saturating_sub(schema.tables.len()) {
        0 => Cow::Borrowed(schema),
        lists if lists == schema.lists().len() => Cow::Owned(schema.with_lists()),
        _ => Cow::Owned(schema.with_deletions()),
    }
}

/// Whether the rows that this batch's lists can name say in a timeline of `schema` which hospital sent them. If not, the
/// lists can only be applied to raw batches.
pub fn can_correct_timelines(batch: Source<'_>, schema: &Schema) -> bool {
    named_columns(batch, schema).iter().all(|(table, _)| table.column(HOSPITAL_COLUMN).is_some())
}

/// The columns of a later `schema` by which the lists of this batch name rows, as they are compared.
pub fn named_columns<'a>(batch: Source<'_>, schema: &'a Schema) -> Vec<(&'a Table, Cow<'a, Column>)> {
    let lists = Entries::all(batch, Stamp { hospital: 0, turn: 0 }, 0);
    let columns = |Target { table, columns, .. }| {
        let table = &schema.tables[table];
        columns.into_iter().map(move |column| (table, column.of(table)))
    };
    lists.flat_map(|it| Target::all(&it.list, it.schema, schema)).flat_map(columns).collect()
}

/// The tables in which this batch has rows that do not say, in a timeline, which hospital sent them.
pub fn ownerless_tables(batch: Source<'_>) -> impl Iterator<Item = &str> {
    let tables = batch.schema.tables.iter().zip(&batch.sizes.table_rows);
    tables.filter(|&(table, &rows)| rows > 0 && table.column(HOSPITAL_COLUMN).is_none()).map(|it| &*it.0.name)
}

/// One list of one batch.
#[derive(Clone)]
struct Entries<'a> {
    stamp: Stamp,
    dataset: usize,
    extent: Extent,
    /// The batch's own.
    schema: &'a Schema,
    list: List,
}

impl<'a> Entries<'a> {
    /// Those that are not empty, of a batch whose datasets are numbered from `first_dataset`.
    fn all(batch: Source<'a>, stamp: Stamp, first_dataset: usize) -> impl Iterator<Item = Entries<'a>> {
        let Source { schema, sizes } = batch;
        let extents = sizes.table_groups.iter().copied().zip(first_dataset..).skip(schema.table_groups.len());
        let lists = schema.lists().into_iter().zip(extents).filter(|(_, (extent, _))| extent.rows > 0);
        lists.map(move |(list, (extent, dataset))| Entries { stamp, dataset, extent, schema, list })
    }

    /// Its targets in one table group of a later `schema`.
    fn targets_in(&self, schema: &Schema, layout: &Layout) -> Vec<Target> {
        let mut targets = Target::all(&self.list, self.schema, schema);
        targets.retain(|target| layout.tables.iter().any(|member| member.table == target.table));
        targets
    }

    fn shape(&self) -> Shape {
        Shape::new(self.extent.chunks, self.extent.len)
    }

    /// The tag, and then each column's value.
    fn planes(&self, c: &mut Circuit) -> Vec<Wire> {
        (0..list_planes(self.schema, &self.list))
            .map(|plane| c.stored(self.dataset, plane, self.shape()))
            .collect()
    }
}

fn list_planes(schema: &Schema, list: &List) -> usize {
    1 + list.columns(schema).iter().map(|it| it.encoding.bits()).sum::<usize>()
}

/// One way in which rows are matched.
#[derive(PartialEq)]
enum Pass {
    /// Some tables, each by some of its columns. That takes a sort, and a table whose key has changed needs several.
    ByColumns(BTreeMap<usize, Vec<KeyColumn>>),
    /// All tables by the table group's key, as for patients. The rows are in that order already.
    ByGroupKey,
}

impl Pass {
    /// The tables that it matches by some columns, with those.
    fn keys(&self) -> impl Iterator<Item = (&usize, &Vec<KeyColumn>)> {
        (if let Pass::ByColumns(keys) = self { Some(keys) } else { None }).into_iter().flatten()
    }
}

/// All that a merge takes out of one table group.
pub(crate) struct Purge<'a> {
    schema: &'a Schema,
    layout: &'a Layout,
    corrections: &'a Corrections<'a>,
    /// Each with one of its targets, and the number of the pass for that.
    lists: Vec<(Entries<'a>, Target, usize)>,
    passes: Vec<Pass>,
    /// The hospitals whose rows leave the old timeline.
    leaving: BTreeSet<u32>,
    /// The tags of the tables whose rows all leave it.
    emptied: Vec<usize>,
}

impl<'a> Purge<'a> {
    /// `None` if no row of the group can go. The lists' datasets are numbered from `first_dataset`.
    pub fn new(
        schema: &'a Schema,
        layout: &'a Layout,
        corrections: &'a Corrections<'a>,
        mut first_dataset: usize,
    ) -> Option<Self> {
        let (mut lists, mut passes) = (Vec::new(), Vec::<Pass>::new());
        for &(batch, stamp) in &corrections.lists {
            for entries in Entries::all(batch, stamp, first_dataset) {
                let targets = entries.targets_in(schema, layout);
                let is_by_key = |Target { table, columns, .. }: &Target| {
                    let table = &schema.tables[*table];
                    columns.iter().map(|it| it.number).eq(table.key_column)
                        && !columns[0].of(table).may_have_padding()
                };
                if targets.len() == layout.tables.len() && targets.iter().all(is_by_key) {
                    let pass =
                        passes.iter().position(|pass| *pass == Pass::ByGroupKey).unwrap_or(passes.len());
                    passes.extend((pass == passes.len()).then_some(Pass::ByGroupKey));
                    lists.push((entries, targets[0].clone(), pass));
                    continue;
                }
                for target in targets {
                    let (table, key) = (target.table, target.columns.clone());
                    let takes = |pass: &mut Pass| match pass {
                        Pass::ByColumns(keys) => *keys.entry(table).or_insert(key.clone()) == key,
                        Pass::ByGroupKey => false,
                    };
                    let pass = passes.iter_mut().position(takes).unwrap_or(passes.len());
                    passes.extend((pass == passes.len()).then(|| Pass::ByColumns([(table, key)].into())));
                    lists.push((entries.clone(), target, pass));
                }
            }
            first_dataset += batch.sizes.table_groups.len();
        }
        let has_rows = |batch: &Source<'_>| {
            layout.tables.iter().any(|it| batch.rows_of(&schema.tables[it.table].name) > 0)
        };
        let leaving = corrections.leaving.iter().filter(|(batch, _)| has_rows(batch));
        let leaving = BTreeSet::from_iter(leaving.map(|(_, stamp)| stamp.hospital));
        let emptied = BTreeSet::from_iter(corrections.leaving.iter().flat_map(|it| ownerless_tables(it.0)));
        let emptied = layout.tables.iter().filter(|it| emptied.contains(&*schema.tables[it.table].name));
        (!lists.is_empty() || !leaving.is_empty()).then_some(Purge {
            schema,
            layout,
            corrections,
            lists,
            passes,
            leaving,
            emptied: emptied.map(|it| it.tag).collect(),
        })
    }

    /// The rows that stay, which fill `extent`. Each of `runs` has the number of its batch, unless it is of the old timeline.
    pub fn apply<'b>(
        mut self,
        c: &mut Circuit,
        runs: Vec<(Option<usize>, Run<'a>)>,
        base: Option<Base<'b>>,
        sizes: &Sizes,
        extent: Extent,
    ) -> Merged<'b> {
        // Without tombstones a list reaches no batch, and a splice needs some rows to add.
        let is_named = match (base, &runs[..]) {
            (Some(base), [(_, old), _, ..]) if self.corrections.stamps.iter().all(Option::is_none) => {
                self.take_lists_with_orders(c, base, &old.stored)
            }
            _ => Wire::ZERO,
        };
        let (layout, own) = (self.layout, self.layout.batch_planes);
        let planes = own + self.stamp(None, None).len();
        let wide =
            Layout { payload: layout.payload.start..planes, batch_planes: planes, planes, ..layout.clone() };
        let stamped = |(batch, run): (Option<usize>, Run<'a>)| {
            let mut stamp = self.stamp(batch.and_then(|batch| self.corrections.stamps[batch]), None);
            if batch.is_none() {
                let owner = owners(c, self.schema, &run.stored);
                let mut leaves =
                    Vec::from_iter(self.leaving.iter().map(|&it| equal_constant(c, &owner, it.into())));
                leaves.extend(run.stored.wires(self.emptied.iter().copied()));
                let leaves = c.xor_all(&leaves);
                stamp.splice(..=OWNER_BITS, [c.or(leaves, is_named)].into_iter().chain(owner));
            }
            with_stamp(&wide, run, stamp)
        };
        let mut runs = Vec::from_iter(runs.into_iter().map(stamped));
        runs.extend((!self.lists.is_empty()).then(|| self.tombstones(c, &wide)));

        let rows: usize = runs.iter().map(|run| run.rows).sum();
        let len = Extent::len_beside(rows, extent.len);
        let shape = Shape::new(rows.div_ceil(len), len);
        let all = Extent { rows, chunks: shape.chunks, len, ..extent };
        let merged = Merged::new(c, &wide, &runs, base, all, true);
        let planes = merged.planes(c, &Vec::from_iter(0..planes), Wire::ZERO);
        let (planes, stamp) = planes.split_at(own);
        let stored = Stored { layout, shape, planes: planes.to_vec() };
        let (leaves, (owner, stamp)) = (stamp[0], stamp[1..].split_at(OWNER_BITS));
        let (time, tombstones) = stamp.split_at(self.time_bits());
        let rows = matching::Stamped { stored: &stored, owner, time };
        let mut stays = vec![c.xor_all(&stored.tags()), !leaves];
        for ((number, pass), &is_tombstone) in self.passes.iter().enumerate().zip(tombstones) {
            let lists = || self.lists.iter().filter(|(.., pass)| *pass == number).map(|it| &it.0);
            let are_named = match pass {
                _ if lists().next().is_none() => continue,
                Pass::ByColumns(keys) => {
                    let has_list = |table| self.lists.iter().any(|it| (it.1.table, it.2) == (table, number));
                    let keys = &BTreeMap::from_iter(keys.clone().into_iter().filter(|it| has_list(it.0)));
                    let of_table = |&table: &usize| {
                        sizes.table_rows[table]
                            + self.corrections.rows_leaving(&self.schema.tables[table].name)
                    };
                    let most =
                        keys.keys().map(of_table).chain(self.lists.iter().map(|it| it.0.extent.rows)).sum();
                    let most = (!matches!(merged, Merged::Whole(_))).then_some(most);
                    rows.are_named(c, self.schema, keys, is_tombstone, most)
                }
                Pass::ByGroupKey => {
                    let senders = lists().map(|it| (it.stamp.hospital, self.time(it.stamp, true)));
                    rows.have_named_key(c, &senders.collect(), is_tombstone)
                }
            };
            stays.extend([!is_tombstone, !are_named]);
        }
        let (stays, to) = (word::all(c, &stays), Shape::new(extent.chunks, extent.len));
        match merged {
            Merged::Whole(_) => Merged::Whole(closed_up(c, &stored, stays, to)),
            Merged::Moved { planes, way, .. } => {
                let (way, keep) = way.then_to_front(c, stays, to);
                Merged::Moved { planes, way, keep, start: keep }
            }
            Merged::Spliced(base, night) => Merged::Spliced(base, night.closed_up(c, stays, to).into()),
        }
    }

    /// Takes out the lists by whose keys the `old` timeline has stored orders. Returns the flag of its rows that they name.
    fn take_lists_with_orders(&mut self, c: &mut Circuit, base: Base<'_>, old: &Stored<'_>) -> Wire {
        let (schema, mut named) = (self.schema, Vec::new());
        for (&table, key) in self.passes.iter().flat_map(Pass::keys) {
            let is_own = |(_, target, _): &(_, Target, _)| target.table == table && target.columns == *key;
            let rows = self.lists.iter().filter(|it| is_own(it)).map(|it| it.0.extent.rows).sum::<usize>();
            let member = old.layout.member(table);
            let fields = Vec::from_iter(key.iter().map(|column| &member.columns[column.number]));
            let is_plain = key.iter().all(|column| !column.of(&schema.tables[table]).may_have_padding());
            let columns = Vec::from_iter(fields.iter().map(|field| field.value.clone()));
            let Some((order, places)) = base.order_by(c, &columns, rows).filter(|_| is_plain && rows > 0)
            else {
                continue;
            };
            let lists = Vec::from_iter(self.lists.extract_if(.., |it| is_own(it)));

            // Rows that no entry can name, and entries that are padding, have the owner 0.
            let nulls = old.wires(fields.iter().filter_map(|field| field.null));
            let is_candidate = word::all(c, &[word::not(&nulls), vec![old.planes[member.tag]]].concat());
            let owner = owners(c, schema, old);
            let key = old.wires(places.iter().flat_map(|&place| columns[place].clone()));
            let old = Rows { shape: old.shape, key, payload: word::mask(c, is_candidate, &owner) };
            let of_list = |(entries, target, _): &(Entries<'_>, Target, _)| {
                let listed = entries.planes(c);
                let (is_entry, codes) = target.entries(c, schema, &listed);
                let owner =
                    word::mask(c, is_entry, &word::constant(entries.stamp.hospital.into(), OWNER_BITS));
                Vec::from_iter(owner.into_iter().chain(places.iter().flat_map(|&place| codes[place].clone())))
            };
            let (wires, shape) =
                (Vec::from_iter(lists.iter().map(of_list)), Shape::single(rows.next_multiple_of(64)));
            let pieces = lists
                .iter()
                .enumerate()
                .flat_map(|(i, it)| Route::rows_of(i, it.0.shape(), 0..it.0.extent.rows));
            let route = Route::packed(lists.iter().map(|it| it.0.shape()).collect(), pieces, shape);
            let routed =
                |plane: usize| c.route(&route, &Vec::from_iter(wires.iter().map(|wires| wires[plane])));
            let mut payload = Vec::from_iter((0..wires[0].len()).map(routed));
            let entries = Rows { shape, key: payload.split_off(OWNER_BITS), payload };
            let senders = lists.iter().map(|it| it.0.stamp.hospital).collect();
            named.push(by_order::are_named(c, &order, &old, &entries, &senders));
        }
        word::any(c, &named)
    }

    /// The entries of all lists, end to end, as rows in the `wide` layout.
    fn tombstones<'w>(&self, c: &mut Circuit, wide: &'w Layout) -> Run<'w> {
        let mut runs = Vec::new();
        for (entries, target, pass) in &self.lists {
            let (layout, member) = (self.layout, self.layout.member(target.table));
            let (listed, mut planes) = (entries.planes(c), vec![Wire::ZERO; layout.batch_planes]);
            let (is_entry, codes) = target.entries(c, self.schema, &listed);
            planes[member.tag] = is_entry;
            for (&column, code) in target.columns.iter().zip(codes) {
                planes[member.columns[column.number].value.clone()].copy_from_slice(&code);
            }
            let stored = Stored { layout, shape: entries.shape(), planes };
            // A list's padding is no tombstone.
            let stamp = word::mask(c, is_entry, &self.stamp(Some(entries.stamp), Some(*pass)));
            runs.push(with_stamp(wide, Run { stored, rows: entries.extent.rows, is_sorted: false }, stamp));
        }
        let rows: usize = runs.iter().map(|run| run.rows).sum();
        let len = Extent::usual_len(rows);
        let shape = Shape::new(rows.div_ceil(len), len);
        let planes = appended(c, wide, &runs, shape);
        Run { stored: Stored { layout: wide, shape, planes }, rows, is_sorted: false }
    }

    /// The further planes of a row, or of a tombstone for some pass: whether it leaves with its hospital, its owner, its
    /// time, and a flag for each pass.
    fn stamp(&self, stamp: Option<Stamp>, pass: Option<usize>) -> Vec<Wire> {
        // No hospital has the number 0.
        let (owner, time) = stamp.map_or((0, 0), |stamp| (stamp.hospital, self.time(stamp, pass.is_some())));
        let flags = (0..self.passes.len()).map(|number| Wire::constant(pass == Some(number)));
        let numbers = [(0, 1), (owner.into(), OWNER_BITS), (time as u128, self.time_bits())];
        numbers.into_iter().flat_map(|(number, bits)| word::constant(number, bits)).chain(flags).collect()
    }

    /// A tombstone's time counts its hospital's earlier batches with lists, and a row's counts its own batch too. So a
    /// tombstone applies to the rows whose time is no later than its own.
    /// No rows come between the standing lists, so those share one time.
    fn time(&self, Stamp { hospital, turn }: Stamp, is_tombstone: bool) -> usize {
        let end = turn.min(Stamp::STANDING) + usize::from(!is_tombstone);
        let stamps = self.lists.iter().map(|(entries, ..)| entries.stamp);
        BTreeSet::from_iter(stamps.filter(|it| it.hospital == hospital && it.turn < end)).len()
    }

    fn time_bits(&self) -> usize {
        bits_for(self.lists.len() as u128)
    }
}

/// The hospital that has sent each row of a timeline, by its `hospital_id`. The batch's check has proved that.
fn owners(c: &mut Circuit, schema: &Schema, rows: &Stored<'_>) -> Vec<Wire> {
    let mut owners = Vec::new();
    for member in &rows.layout.tables {
        let table = &schema.tables[member.table];
        let Some(column) = table.column_number(HOSPITAL_COLUMN) else { continue };
        let Encoding::Offset { min, max } = table.columns[column].encoding else { continue };
        let code = rows.wires(member.columns[column].value.clone());
        let bits = bits_for(max.unsigned_abs()).min(OWNER_BITS);
        owners.push((rows.planes[member.tag], add_constant(c, &code, min, bits)));
    }
    word::resize(&select(c, &owners), OWNER_BITS)
}

fn with_stamp<'w>(wide: &'w Layout, run: Run<'_>, stamp: Vec<Wire>) -> Run<'w> {
    let Run { stored: Stored { shape, planes, .. }, rows, is_sorted } = run;
    Run { stored: Stored { layout: wide, shape, planes: [planes, stamp].concat() }, rows, is_sorted }
}

/// The word whose flag is set, of which there is one at most.
fn select(c: &mut Circuit, choices: &[(Wire, Vec<Wire>)]) -> Vec<Wire> {
    word::select(c, &Vec::from_iter(choices.iter().map(|(flag, word)| (*flag, &word[..]))))
}

/// The rows that stay, in their order, and then padding.
fn closed_up(c: &mut Circuit, rows: &Stored<'_>, stays: Wire, to: Shape) -> Vec<Wire> {
    let place_bits = bits_for(rows.shape.rows() as u128);
    if would_shuffle(c, rows.shape, place_bits, rows.planes.len().max(place_bits)) {
        compact_in_turns(c, rows.shape, stays, &Vec::from_iter(rows.planes.chunks(PLANES_PER_SHUFFLE)), to)
            .wires
    } else {
        compact_in_strips(c, rows.shape, stays, &rows.planes, to)
    }
}
