//! Files become three shares, on the hospital's own machine and in bounded memory.
//!
//! There are three passes, each from one spool to the next: files to sorted runs, runs to chunks of planes, and
//! chunks to shares. The third waits for the second to end, because the masks depend on all of the rows.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use trefoil_bits::Plane;
use trefoil_ingest::{BatchBuilder, PackedRows, Padding, RowFormat, TableTally, rows_in, values_in};
use trefoil_schema::{Column, Datum, Schema, Sizes, Table};
use trefoil_store::upload::LostSharing;
use trefoil_store::{
    Batch, BatchName, ChunkSize, Commitment, Dataset, Digest, Manifest, Object, RecordedSchema, SchemaId,
    Seed, encode, shares_of,
};
use trefoil_wire::{PrivateKey, Profile};

use super::macs::Macs;
use super::resume_token::ResumeToken;
use super::sorting::Runs;
use super::spool::{Slot, Spool};
use super::{Failure, Progress, Workspace};
use crate::files::{Action, Export, Keys, Portion, Problem, STRIDE_ROWS, read_export};

/// One try at an upload: its public description, and all three shares.
pub(super) struct SharedBatch {
    pub(super) batch: Batch,
    pub(super) resume_token: ResumeToken,
    pub(super) tallies: Vec<TableTally>,
    pub(super) portions: Vec<Portion>,
    /// The tallies of some tables under the types that their columns had in batches of earlier releases.
    pub(super) retyped: Vec<TableTally>,
    /// Why the rows' keys are not known to be unique. A new batch is refused for that.
    pub(super) bad_keys: Option<Problem>,
    spool: Spool,
    /// For telling a repeat. The files may be pipes, or have changed.
    plain: Chunks,
    /// Each with the number of its share.
    objects: HashMap<Commitment, (usize, Slot)>,
}

/// A batch's rows as they were read: sorted runs, their padded sizes, and each table's tally.
type Rows = (Runs, Sizes, Vec<TableTally>);

/// A batch's planes in the clear.
struct Chunks {
    spool: Spool,
    table_groups: Vec<(ChunkSize, Vec<Slot>)>,
    sizes: Sizes,
    /// The MAC under the hospital's key, and then under each of its earlier keys.
    contents: Vec<Digest>,
}

/// A batch's files, and the schema to encode them under.
#[derive(Clone)]
pub(super) struct Input {
    pub(super) profile: Profile,
    pub(super) name: BatchName,
    pub(super) export: Export,
    pub(super) workspace: Workspace,
    pub(super) schema_id: SchemaId,
    pub(super) schema: Arc<Schema>,
}

impl Input {
    pub(super) fn new(
        profile: &Profile,
        name: BatchName,
        export: Export,
        workspace: &Workspace,
        schema: &RecordedSchema,
    ) -> Self {
        let (profile, workspace) = (profile.clone(), workspace.clone());
        Self {
            profile,
            name,
            workspace,
            schema_id: schema.id,
            schema: export.batch_schema(&schema.version.schema),
            export,
        }
    }

    pub(super) fn corrected_tables(&self) -> impl Iterator<Item = &Table> {
        self.schema
            .tables
            .iter()
            .filter(|table| self.export.actions_on(table).any(|it| !matches!(it, Action::Insert(_))))
    }

    /// The names of the lists that the export has entries for, each with those of its columns.
    pub(super) fn listed_columns(&self) -> BTreeSet<(&String, &String)> {
        let list_of = |table| self.schema.table(&Table::deletions_name(table)).unwrap_or(table);
        let lists = self.corrected_tables().map(list_of);
        lists.flat_map(|list| list.columns.iter().map(|column| (&list.name, &column.name))).collect()
    }
}

impl SharedBatch {
    pub(super) fn prepare(input: &Input, progress: &dyn Fn(Progress)) -> Result<Self, Failure> {
        let corrected = input.corrected_tables().map(|it| it.name.clone()).collect();
        let mut keys = Keys::new(input.workspace.spool()).comparing(corrected);
        let ((runs, sizes, tallies), mut portions) = read_runs(input, &mut keys, progress)?;
        let checked = keys.check(&mut Err);
        for portion in &mut portions {
            portion.has_own_keys =
                checked.as_ref().is_ok_and(|tables| tables.contains(portion.action.table()));
        }
        let bad_keys = checked.err();
        let (mut done, total) = (0, sizes.table_groups.iter().map(|extent| 2 * extent.chunks as u64).sum());
        let mut step = || {
            done += 1;
            progress(Progress::Sharing { done, total });
        };
        let chunks = Chunks::merge(input, runs, sizes, &mut step).map_err(refused)?;
        let resume_token =
            ResumeToken::claim(&input.workspace.folder, &input.profile, &input.name, chunks.contents[0]);
        Ok(Self {
            bad_keys,
            ..Self::share(input, chunks, tallies, portions, resume_token, &mut step).map_err(refused)?
        })
    }

    fn share(
        input: &Input,
        plain: Chunks,
        tallies: Vec<TableTally>,
        portions: Vec<Portion>,
        resume_token: ResumeToken,
        step: &mut dyn FnMut(),
    ) -> io::Result<Self> {
        let (name, mut spool) = (input.name.clone(), input.workspace.spool());
        let nonce = super::token_key::nonce(input, &tallies, resume_token.derive(&"nonce"));
        let (mut objects, mut datasets) = (HashMap::new(), Vec::new());
        for (table_group, (size, slots)) in plain.table_groups.iter().enumerate() {
            let (size, mut chunks) = (*size, Vec::new());
            for (chunk, slot) in slots.iter().enumerate() {
                let random =
                    |purpose: &str, share: usize| resume_token.derive(&(purpose, table_group, chunk, share));
                // The one share that is not a seed takes turns, so that the parties' disks fill evenly.
                let written_out = (name.hospital as usize + chunk) % 3;
                let shares = share_chunk(&plain.spool.get(slot)?, size, written_out, random);
                chunks.push(shares.each_ref().map(Object::commitment));
                for (share, object) in shares.into_iter().enumerate() {
                    objects.insert(object.commitment(), (share, spool.put(object.bytes().clone())?));
                }
                step();
            }
            datasets.push(Dataset { folder: name.folder(&nonce), size, chunks });
        }
        let manifest = Manifest::new(input.schema_id, plain.sizes.clone(), datasets);
        let table_macs = Macs::new(&input.profile.key, nonce).of_batch(input, &tallies, &portions);
        let (replaces, kind) = (input.export.replaces.clone(), input.export.kind());
        let batch =
            Batch { table_macs, replaces, kind, ..Batch::new(name, plain.contents[0], nonce, manifest) };
        Ok(Self {
            batch,
            resume_token,
            tallies,
            portions,
            retyped: Vec::new(),
            bad_keys: None,
            spool,
            plain,
            objects,
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.tallies.iter().all(|tally| tally.rows == 0)
    }

    /// Whether `content` is the MAC of these rows, which were read as `input`, under the schema of `earlier`.
    pub(super) fn has_content(&self, content: Digest, input: &Input, earlier: &Input) -> io::Result<bool> {
        self.plain.has_content(content, input, earlier)
    }

    /// Gives `visit` each value of one table's column. Both are named by their numbers in the batch's `schema`.
    pub(super) fn for_each_value(
        &self,
        schema: &Schema,
        column: (usize, usize),
        mut visit: impl FnMut(Datum),
    ) -> io::Result<()> {
        let (size, slots) = &self.plain.table_groups[schema.tables[column.0].table_group];
        for slot in slots {
            let planes = Vec::from_iter(planes_in(&self.plain.spool.get(slot)?, *size));
            values_in(schema, column, &planes).for_each(&mut visit);
        }
        Ok(())
    }

    /// Tallies each table of `schema` once more, if its columns had other types in the `earlier` one.
    pub(super) fn tally_under(&mut self, schema: &Schema, earlier: &Schema) -> io::Result<()> {
        for (number, table) in schema.tables.iter().enumerate() {
            let old_type = |it: &Column| Some(earlier.table(&table.name)?.column(&it.name)?.ty);
            let retyped = |it: &Column| Column { ty: old_type(it).unwrap_or(it.ty), ..it.clone() };
            let columns = Vec::from_iter(table.columns.iter().map(retyped));
            if columns == table.columns {
                continue;
            }
            let ((size, slots), mut tally) =
                (&self.plain.table_groups[table.table_group], TableTally::default());
            for slot in slots {
                let planes = Vec::from_iter(planes_in(&self.plain.spool.get(slot)?, *size));
                for row in rows_in(schema, number, &planes) {
                    tally.add(&columns, &row);
                }
            }
            self.retyped.push(tally);
        }
        Ok(())
    }

    /// These rows shared afresh, under the schema of `earlier`, unless they are not those of the `lost` sharing.
    pub(super) fn share_again(
        &self,
        lost: LostSharing,
        input: &Input,
        earlier: &Input,
    ) -> io::Result<Option<Self>> {
        let padding = if lost.claims_bounds == Some(true) { Padding::ToBounds } else { Padding::Plain };
        let Some((runs, sizes, tallies)) =
            self.plain.runs_under(&input.schema, earlier, lost.year, padding)?
        else {
            return Ok(None);
        };
        let chunks = Chunks::merge(earlier, runs, sizes, &mut || ())?;
        if !chunks.contents.contains(&lost.content) {
            return Ok(None);
        }
        // Not the ticket of the first try, which may still be there, and would give the same shares.
        let purpose = Digest::of("trefoil new sharing", &(lost.content, lost.folder));
        let resume_token = ResumeToken::claim(&input.workspace.folder, &input.profile, &input.name, purpose);
        let mut shared =
            Self::share(earlier, chunks, tallies, self.portions.clone(), resume_token, &mut || ())?;
        (shared.batch.content, shared.batch.refresh) = (lost.content, self.batch.refresh.clone());
        Ok(Some(shared))
    }

    /// An object that `party` asked for, unless it is of the share which that party must not see.
    pub(super) fn object_for(&self, party: usize, commitment: &Commitment) -> Result<Option<Bytes>, Failure> {
        let own = self.objects.get(commitment).filter(|(share, _)| shares_of(party).contains(share));
        own.map(|(_, slot)| self.spool.get(slot).map_err(refused)).transpose()
    }

    /// The length of an object, or 0 if there is none such.
    pub(super) fn bytes_of(&self, commitment: &Commitment) -> u64 {
        self.objects.get(commitment).map_or(0, |(_, slot)| slot.len() as u64)
    }

    /// All that `party` is to receive.
    pub(super) fn bytes_for(&self, party: usize) -> u64 {
        let objects = self.batch.manifest.datasets.iter().flat_map(|dataset| dataset.objects_of_party(party));
        objects.map(|(_, id)| self.bytes_of(&id.commitment)).sum()
    }
}

impl Workspace {
    /// Two spools are in use at a time, beside the rows that are being sorted.
    pub(crate) fn spool(&self) -> Spool {
        Spool::new(&self.folder, self.memory_bytes / 4)
    }

    /// Takes the builder's rows as a run, once they fill their part of the memory.
    pub(crate) fn relieve(&self, builder: &mut BatchBuilder, runs: &mut Runs) -> io::Result<()> {
        let held_bytes: usize = builder.held().iter().map(PackedRows::sorting_bytes).sum();
        if held_bytes > self.memory_bytes / 4 { runs.take(builder.held()) } else { Ok(()) }
    }
}

fn read_runs(
    input: &Input,
    keys: &mut Keys,
    progress: &dyn Fn(Progress),
) -> Result<(Rows, Vec<Portion>), Failure> {
    let Input { schema, name, export, workspace, .. } = input;
    let mut runs = Runs::new(workspace.spool(), schema.table_groups.len());
    let (mut builder, mut rows) = (BatchBuilder::new(schema, name.hospital), 0);
    let mut relief = |builder: &mut BatchBuilder| {
        rows += STRIDE_ROWS;
        progress(Progress::Reading { rows });
        workspace.relieve(builder, &mut runs)
    };
    let portions = read_export(schema, export, &mut builder, keys, &mut relief)?;
    let extra = runs.extra_padding(schema, &mut builder).map_err(refused)?;
    let sizes = builder.bounded_sizes_in(this_year(), &extra).map_err(|why| {
        refused(extra.iter().fold(why.to_string(), |text, extra| text + "\n" + &extra.describe(schema)))
    })?;
    Ok(((runs, sizes, builder.tallies().to_vec()), portions))
}

impl Chunks {
    fn merge(input: &Input, runs: Runs, sizes: Sizes, step: &mut dyn FnMut()) -> io::Result<Self> {
        let (schema, mut spool, mut table_groups) = (&input.schema, input.workspace.spool(), Vec::new());
        let keys = [&input.profile.key].into_iter().chain(&input.profile.earlier_keys);
        let mut macs: Vec<_> = keys.map(|key| content_mac(key, input, &sizes)).collect();
        for (number, (table_group, extent)) in schema.table_groups.iter().zip(&sizes.table_groups).enumerate()
        {
            let format = RowFormat::new(&table_group.layout);
            let (mut rows, mut slots) = (runs.merge(number, &format)?, Vec::new());
            for _ in 0..extent.chunks {
                let bytes =
                    rows.next_chunk(extent.len)?.iter().map(Plane::as_bytes).collect::<Vec<_>>().concat();
                macs.iter_mut().for_each(|mac| _ = mac.update(&bytes));
                slots.push(spool.put(bytes.into())?);
                step();
            }
            table_groups
                .push((ChunkSize { planes: table_group.layout.batch_planes, rows: extent.len }, slots));
        }
        let contents = macs.iter().map(|mac| Digest(mac.finalize().into())).collect();
        Ok(Self { spool, table_groups, sizes, contents })
    }

    /// The MAC covers the padding, and an earlier release did not pad to bounds.
    fn has_content(&self, content: Digest, input: &Input, earlier: &Input) -> io::Result<bool> {
        let has = |padding| -> io::Result<bool> {
            if (earlier.schema_id, padding) == (input.schema_id, Padding::ToBounds) {
                return Ok(self.contents.contains(&content));
            }
            let Some((runs, sizes, _)) = self.runs_under(&input.schema, earlier, this_year(), padding)?
            else {
                return Ok(false);
            };
            Ok(Self::merge(earlier, runs, sizes, &mut || ())?.contents.contains(&content))
        };
        Ok(has(Padding::ToBounds)? || has(Padding::Plain)?)
    }

    /// These rows of `schema` as the schema of `earlier` encodes them, or `None` if it has no place for one.
    fn runs_under(
        &self,
        schema: &Schema,
        earlier: &Input,
        year: i32,
        padding: Padding,
    ) -> io::Result<Option<Rows>> {
        let mut runs = Runs::new(earlier.workspace.spool(), earlier.schema.table_groups.len());
        let mut builder = BatchBuilder::new(&earlier.schema, earlier.name.hospital);
        for (number, table) in schema.tables.iter().enumerate() {
            let (size, slots) = &self.table_groups[table.table_group];
            let place = earlier.schema.tables.iter().position(|old| old.name == table.name);
            for slot in slots {
                let planes: Vec<_> = planes_in(&self.spool.get(slot)?, *size).collect();
                for row in rows_in(schema, number, &planes) {
                    let Some(place) = place else { return Ok(None) };
                    let row = as_row_of(&earlier.schema.tables[place], table, row);
                    if row.is_none_or(|row| builder.push(place, &row).is_err()) {
                        return Ok(None);
                    }
                }
                earlier.workspace.relieve(&mut builder, &mut runs)?;
            }
        }
        let extra = runs.extra_padding(&earlier.schema, &mut builder)?;
        let sizes = match padding {
            Padding::Plain => builder.sizes_in(year),
            Padding::ToBounds => builder.bounded_sizes_in(year, &extra),
        };
        Ok(sizes.ok().map(|sizes| (runs, sizes, builder.tallies().to_vec())))
    }
}

/// A row of `table` with the columns of its `earlier` form, unless it has a value in another.
fn as_row_of(earlier: &Table, table: &Table, row: Vec<Datum>) -> Option<Vec<Datum>> {
    let mut values = vec![Datum::Null; earlier.columns.len()];
    for (column, value) in table.columns.iter().zip(row).filter(|(_, value)| *value != Datum::Null) {
        values[earlier.column_number(&column.name)?] = value;
    }
    Some(values)
}

/// The planes of a chunk, which lie end to end.
fn planes_in(bytes: &[u8], size: ChunkSize) -> impl Iterator<Item = Plane> {
    let plane = move |bytes| Plane::from_bytes(size.rows, bytes).expect("these were a plane's bytes");
    bytes.chunks(size.rows.div_ceil(8)).map(plane)
}

/// Two shares are seeds. Share number `written_out` makes the XOR of the three equal `planes`, which lie end to
/// end. `random` gives independent secrets for each purpose and share.
fn share_chunk(
    planes: &[u8],
    size: ChunkSize,
    written_out: usize,
    random: impl Fn(&str, usize) -> [u8; 32],
) -> [Object; 3] {
    let seed = |share| Seed::derive(&random("seed", share));
    let [a, b] = [1, 2].map(|step| seed((written_out + step) % 3).planes());
    let masked = planes_in(planes, size).zip(0..).map(|(plane, stream)| {
        Plane::xor_all(&[&plane, &a.plane(stream, size.rows), &b.plane(stream, size.rows)])
    });
    let masked: Vec<_> = masked.collect();
    std::array::from_fn(|share| match random("salt", share) {
        salt if share == written_out => Object::from_planes(share, &salt, &masked),
        salt => Object::from_seed(share, &salt, &seed(share), size),
    })
}

/// The start of the MAC that the planes then go into. They do not depend on the order of the rows or the format
/// of the files, so neither does it. The name is included, so that equal rows under two names cannot be recognised.
/// So is the schema, since under another the same planes are other rows.
fn content_mac(key: &PrivateKey, input: &Input, sizes: &Sizes) -> blake3::Hasher {
    let mut mac = blake3::Hasher::new_keyed(&key.secret("trefoil batch content"));
    mac.update(&encode(&(&input.name, input.schema_id, &sizes.table_rows)));
    mac
}

fn this_year() -> i32 {
    let day = i128::from(std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / 86_400);
    trefoil_schema::Years::of_days(day, day).first
}

/// Bad files and a bad work folder are both for the hospital to repair.
fn refused(error: impl ToString) -> Failure {
    Failure::Refused(error.to_string())
}
