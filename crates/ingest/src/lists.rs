//! Taking out the rows that hospitals' secret lists name. See `docs/corrections.md`.
//!
//! A row is matched by its key together with its *owner*, the hospital that sent it. An entry's owner is a constant of
//! the circuit, the number in its sender's certificate, so no list can reach another hospital's rows. A list applies
//! to the batches before its own.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_bits::bits_for;
use trefoil_circuits::compaction_network::compact_in_strips;
use trefoil_circuits::membership::{Timed, is_listed};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Route, Shape, Wire};
use trefoil_schema::{Encoding, HOSPITAL_COLUMN, Layout, Schema, Table, WITHDRAWN_PATIENTS};

use crate::convert::Source;
use crate::convert::value::{add_constant, recode};
use crate::stored::Stored;

/// Bits that are zero in every row cost nothing.
const OWNER_BITS: usize = u32::BITS as usize;

/// A batch, and the hospital that sent it. If it has lists, its schema is one [with lists](Schema::with_lists).
#[derive(Clone, Copy, Debug)]
pub struct Sent<'a> {
    pub source: Source<'a>,
    pub hospital: u32,
}

impl Sent<'_> {
    /// Whether it has a list that can name rows of this table.
    fn reaches(&self, table: &Table) -> bool {
        self.source.rows_of(&table.deletions_name()) > 0
            || self.source.rows_of(WITHDRAWN_PATIENTS) > 0 && self.patient_column(table).is_some()
    }

    /// The number of the column of `table` that its own schema takes for the patient.
    fn patient_column(&self, table: &Table) -> Option<usize> {
        let own = self.source.schema.table(&table.name)?;
        table.column_number(&own.columns[own.patient_column()?].name)
    }
}

/// Whether each row of the `timelines` that the lists of `batches` can name says which hospital sent it. If not, the
/// lists can only be applied by merging the raw batches anew.
pub fn says_whose_rows(timelines: Source<'_>, batches: &[Sent<'_>]) -> bool {
    let mut unsigned = timelines.schema.tables.iter().filter(|table| table.column(HOSPITAL_COLUMN).is_none());
    !unsigned
        .any(|table| timelines.rows_of(&table.name) > 0 && batches.iter().any(|batch| batch.reaches(table)))
}

/// A batch as a job reads it.
#[derive(Clone, Copy)]
pub(crate) struct Input<'a> {
    pub sent: Sent<'a>,
    /// The job's number for its first dataset.
    pub first_dataset: usize,
}

impl<'a> Input<'a> {
    /// The batches of a job whose datasets begin with `earlier` others.
    pub fn all(earlier: usize, batches: &[Sent<'a>]) -> Vec<Input<'a>> {
        let input = |next: &mut usize, &sent: &Sent<'a>| {
            let first_dataset = std::mem::replace(next, *next + sent.source.schema.table_groups.len());
            Some(Input { sent, first_dataset })
        };
        batches.iter().scan(earlier, input).collect()
    }

    /// Its list with this name, in the encoding of `schema`. The key is `code` and then the columns, or zeros in padding.
    fn list(self, c: &mut Circuit, schema: &Schema, name: &str, code: &[Wire]) -> Option<List> {
        let number = schema.table_number(name)?;
        let layout = &schema.table_groups[schema.tables[number].table_group].layout;
        let run = self.sent.source.runs(c, self.first_dataset, schema, layout, 1).pop()?;
        let mut key = word::mask(c, run.stored.tags()[0], code);
        key.extend(naming_wires(&run.stored, schema, number, 0..schema.tables[number].columns.len()));
        let (hospital, place) = (self.sent.hospital, self.first_dataset);
        Some(List { hospital, place, shape: run.stored.shape, rows: run.rows, key })
    }
}

/// The values of some columns. The owner is matched anyway, so `hospital_id` is left out.
fn naming_wires(
    rows: &Stored<'_>,
    schema: &Schema,
    table: usize,
    columns: impl Iterator<Item = usize>,
) -> Vec<Wire> {
    let naming = columns.filter(|&column| schema.tables[table].columns[column].name != HOSPITAL_COLUMN);
    rows.wires(naming.flat_map(|column| rows.layout.member(table).columns[column].value.clone()))
}

/// One list of one batch.
struct List {
    hospital: u32,
    /// It grows from each batch of the job to the next.
    place: usize,
    shape: Shape,
    rows: usize,
    key: Vec<Wire>,
}

/// What the entries of a list are compared with.
#[derive(Clone, Copy)]
enum Kind<'a> {
    PrimaryKey,
    /// The patient, as the schema of this batch declares and encodes it.
    Patient(Sent<'a>),
}

/// All lists of one kind that can name rows of one table group.
struct Lists<'a> {
    kind: Kind<'a>,
    lists: Vec<List>,
    /// For each hospital, the places of its batches that have such a list. A time is a count of them.
    places: BTreeMap<u32, BTreeSet<usize>>,
}

impl<'a> Lists<'a> {
    fn new(kind: Kind<'a>, lists: Vec<List>) -> Self {
        let mut places = BTreeMap::<_, BTreeSet<_>>::new();
        lists.iter().for_each(|list| _ = places.entry(list.hospital).or_default().insert(list.place));
        Lists { kind, lists, places }
    }

    fn time_bits(&self) -> usize {
        bits_for(self.places.values().map(BTreeSet::len).max().unwrap_or(0) as u128)
    }

    /// How many of a hospital's batches with lists lie before `place`.
    fn time(&self, hospital: u32, place: usize) -> Vec<Wire> {
        let earlier = self.places.get(&hospital).map_or(0, |places| places.range(..place).count());
        word::constant(earlier as u128, self.time_bits())
    }

    /// All the lists, end to end.
    fn entries(&self, c: &mut Circuit, key_bits: usize) -> Timed {
        let shape = Shape::single(self.lists.iter().map(|list| list.rows).sum());
        let pieces =
            self.lists.iter().enumerate().flat_map(|(i, list)| Route::rows_of(i, list.shape, 0..list.rows));
        let route = Route::packed(self.lists.iter().map(|list| list.shape).collect(), pieces, shape);
        let wires_of = |list: &List| {
            let owner = word::constant(list.hospital.into(), OWNER_BITS);
            [word::resize(&list.key, key_bits), owner, self.time(list.hospital, list.place)].concat()
        };
        let lists: Vec<Vec<Wire>> = self.lists.iter().map(wires_of).collect();
        let joined = |bit: usize| c.route(&route, &Vec::from_iter(lists.iter().map(|list| list[bit])));
        let mut key: Vec<Wire> = (0..lists[0].len()).map(joined).collect();
        let time = key.split_off(key_bits + OWNER_BITS);
        Timed { shape, key, time }
    }
}

/// The lists that apply to one table group.
pub(crate) struct Purge<'a> {
    schema: &'a Schema,
    kinds: Vec<Lists<'a>>,
}

impl<'a> Purge<'a> {
    /// Whether any of the batches has a list for the table group.
    pub fn is_needed(schema: &Schema, layout: &Layout, batches: &[Input<'_>]) -> bool {
        let mut tables = layout.tables.iter().map(|member| &schema.tables[member.table]);
        tables.any(|table| batches.iter().any(|batch| batch.sent.reaches(table)))
    }

    /// For a table group of `schema`. All batches with lists of patients must be of one version of the schema.
    pub fn new(c: &mut Circuit, schema: &'a Schema, layout: &Layout, batches: &[Input<'a>]) -> Self {
        let mut kinds = Vec::new();
        if Purge::is_needed(schema, layout, batches) {
            kinds.push(deletions(c, schema, layout, batches));
            kinds.extend(withdrawals(c, batches));
        }
        kinds.retain(|kind| !kind.lists.is_empty());
        Purge { schema, kinds }
    }

    /// What the rows of a batch must carry for [`Purge::apply`]: their owner, and a time for each kind of list.
    pub fn provenance_of_batch(&self, batch: Input<'_>) -> Vec<Wire> {
        let hospital = batch.sent.hospital;
        let times = self.kinds.iter().flat_map(|kind| kind.time(hospital, batch.first_dataset + 1));
        self.provenance(word::constant(hospital.into(), OWNER_BITS), times)
    }

    /// The same for the rows of a timeline, which are older than all lists. Their `hospital_id` has been checked.
    pub fn provenance_of_timeline(&self, c: &mut Circuit, rows: &Stored<'_>) -> Vec<Wire> {
        if self.kinds.is_empty() {
            return Vec::new();
        }
        let times = self.kinds.iter().flat_map(|kind| word::constant(0, kind.time_bits()));
        self.provenance(owners(c, self.schema, rows), times)
    }

    fn provenance(&self, owner: Vec<Wire>, times: impl Iterator<Item = Wire>) -> Vec<Wire> {
        if self.kinds.is_empty() { Vec::new() } else { owner.into_iter().chain(times).collect() }
    }

    /// The same rows without those that are listed, or `None` if there is no list. Rows in order stay in order, with
    /// all padding at the end.
    pub fn apply(&self, c: &mut Circuit, rows: &Stored<'_>, provenance: &[Wire]) -> Option<Vec<Wire>> {
        let (owner, mut times) = provenance.split_at_checked(OWNER_BITS)?;
        let mut keeps = vec![c.xor_all(&rows.tags())];
        for kind in &self.kinds {
            let time = times.split_off(..kind.time_bits()).expect("rows carry a time for each kind").to_vec();
            let (has_key, key) = self.key_of_rows(c, kind.kind, rows);
            let entries = kind.entries(c, key.len());
            let hits =
                is_listed(c, &Timed { shape: rows.shape, key: [&key, owner].concat(), time }, &entries);
            keeps.push(!c.and(has_key, hits));
        }
        let (keep, planes) = (word::all(c, &keeps), &rows.planes[..rows.layout.batch_planes]);
        Some(match rows.layout.key {
            Some(_) => compact_in_strips(c, rows.shape, keep, planes, rows.shape),
            None => word::mask(c, keep, planes),
        })
    }

    /// Which rows an entry could name, and the key that it would have.
    fn key_of_rows(&self, c: &mut Circuit, kind: Kind<'_>, rows: &Stored<'_>) -> (Wire, Vec<Wire>) {
        let mut keys = Vec::new();
        for (rank, member) in rows.layout.tables.iter().enumerate() {
            let (table, tag) = (&self.schema.tables[member.table], rows.planes[member.tag]);
            match kind {
                Kind::PrimaryKey if table.primary_key.is_empty() => {}
                Kind::PrimaryKey => {
                    let named =
                        naming_wires(rows, self.schema, member.table, table.primary_key.iter().copied());
                    keys.push((tag, [table_code(rows.layout, rank), named].concat()));
                }
                Kind::Patient(sent) => {
                    let Some(column) = sent.patient_column(table) else { continue };
                    let listed =
                        &sent.source.schema.table(WITHDRAWN_PATIENTS).expect("it has the list").columns[0];
                    let field = &member.columns[column];
                    let has_patient = c.and(tag, !field.null.map_or(Wire::ZERO, |plane| rows.planes[plane]));
                    let patient = recode(c, &rows.wires(field.value.clone()), &table.columns[column], listed);
                    keys.push((has_patient, [vec![Wire::ONE], patient].concat()));
                }
            }
        }
        (c.xor_all(&Vec::from_iter(keys.iter().map(|(flag, _)| *flag))), select(c, keys))
    }
}

/// The hospital that has sent each row of a timeline, by its `hospital_id`.
pub(crate) fn owners(c: &mut Circuit, schema: &Schema, rows: &Stored<'_>) -> Vec<Wire> {
    let mut owners = Vec::new();
    for member in &rows.layout.tables {
        let table = &schema.tables[member.table];
        let Some(column) = table.column_number(HOSPITAL_COLUMN) else { continue };
        let Encoding::Offset { min, max } = table.columns[column].encoding else { continue };
        let code = rows.wires(member.columns[column].value.clone());
        owners.push((rows.planes[member.tag], add_constant(c, &code, min, bits_for(max.unsigned_abs()))));
    }
    word::resize(&select(c, owners), OWNER_BITS)
}

fn deletions<'a>(c: &mut Circuit, schema: &Schema, layout: &Layout, batches: &[Input<'_>]) -> Lists<'a> {
    let (with_lists, mut lists) = (schema.with_lists(), Vec::new());
    for (rank, member) in layout.tables.iter().enumerate() {
        let name = schema.tables[member.table].deletions_name();
        let listing = batches.iter().filter(|batch| batch.sent.source.rows_of(&name) > 0);
        lists
            .extend(listing.filter_map(|batch| batch.list(c, &with_lists, &name, &table_code(layout, rank))));
    }
    Lists::new(Kind::PrimaryKey, lists)
}

fn withdrawals<'a>(c: &mut Circuit, batches: &[Input<'a>]) -> Option<Lists<'a>> {
    let mut listing =
        batches.iter().filter(|batch| batch.sent.source.rows_of(WITHDRAWN_PATIENTS) > 0).peekable();
    let first = listing.peek()?.sent;
    let lists =
        listing.filter_map(|batch| batch.list(c, first.source.schema, WITHDRAWN_PATIENTS, &[Wire::ONE]));
    Some(Lists::new(Kind::Patient(first), lists.collect()))
}

/// Tells the tables of a group apart, and is not zero.
fn table_code(layout: &Layout, rank: usize) -> Vec<Wire> {
    word::constant(rank as u128 + 1, bits_for(layout.tables.len() as u128))
}

/// The word whose flag is set, of which there is one at most. Tables that have it in the same planes share their products.
fn select(c: &mut Circuit, choices: Vec<(Wire, Vec<Wire>)>) -> Vec<Wire> {
    let mut flags = BTreeMap::new();
    for (flag, word) in choices {
        let so_far = flags.entry(word).or_insert(Wire::ZERO);
        *so_far = c.xor(*so_far, flag);
    }
    word::select(c, &Vec::from_iter(flags.iter().map(|(word, &flag)| (flag, &word[..]))))
}
