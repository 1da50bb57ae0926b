//! Files become three shares, on the hospital's own machine and in bounded memory.
//!
//! There are three passes, each from one spool to the next: files to sorted runs, runs to chunks of planes, and
//! chunks to shares. The third waits for the second to end, because the masks depend on all of the rows.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use trefoil_bits::Plane;
use trefoil_ingest::{BatchBuilder, PackedRows, RowFormat};
use trefoil_schema::{Schema, Sizes};
use trefoil_store::{
    Batch, BatchName, ChunkSize, Commitment, Dataset, Digest, Manifest, Object, SchemaId, Seed, encode,
    shares_of,
};
use trefoil_wire::Profile;

use super::resume_token::ResumeToken;
use super::sorting::Runs;
use super::spool::{Slot, Spool};
use super::{Failure, Progress, Workspace};
use crate::files::{STRIDE_ROWS, read_files};

/// One try at an upload: its public description, and all three shares.
pub(super) struct SharedBatch {
    pub(super) batch: Batch,
    pub(super) resume_token: ResumeToken,
    spool: Spool,
    /// Each with the number of its share.
    objects: HashMap<Commitment, (usize, Slot)>,
}

/// A batch's planes in the clear.
struct Chunks {
    spool: Spool,
    table_groups: Vec<(ChunkSize, Vec<Slot>)>,
    sizes: Sizes,
    content: Digest,
}

/// A batch's files, and the schema to encode them under.
#[derive(Clone)]
pub(super) struct Input {
    pub(super) profile: Profile,
    pub(super) name: BatchName,
    pub(super) files: Vec<(String, PathBuf)>,
    pub(super) workspace: Workspace,
    pub(super) schema_id: SchemaId,
    pub(super) schema: Arc<Schema>,
}

impl Input {
    /// The MAC that the batch would have.
    pub(super) fn content(&self) -> Result<Digest, Failure> {
        let (runs, sizes) = read_runs(self, &|_| ())?;
        Ok(Chunks::merge(self, runs, sizes, &mut || ()).map_err(refused)?.content)
    }
}

impl SharedBatch {
    pub(super) fn prepare(input: &Input, progress: &dyn Fn(Progress)) -> Result<Self, Failure> {
        let (runs, sizes) = read_runs(input, progress)?;
        let (mut done, total) = (0, sizes.table_groups.iter().map(|extent| 2 * extent.chunks as u64).sum());
        let mut step = || {
            done += 1;
            progress(Progress::Sharing { done, total });
        };
        let chunks = Chunks::merge(input, runs, sizes, &mut step).map_err(refused)?;
        let resume_token = ResumeToken::claim(&input.workspace.folder, &input.profile, chunks.content);
        Self::share(input, chunks, resume_token, &mut step).map_err(refused)
    }

    fn share(
        input: &Input,
        plain: Chunks,
        resume_token: ResumeToken,
        step: &mut dyn FnMut(),
    ) -> io::Result<Self> {
        let (name, mut spool) = (input.name.clone(), input.workspace.spool());
        let nonce = Digest(resume_token.derive(&"nonce"));
        let (mut objects, mut datasets) = (HashMap::new(), Vec::new());
        for (table_group, (size, slots)) in plain.table_groups.into_iter().enumerate() {
            let mut chunks = Vec::new();
            for (chunk, slot) in slots.into_iter().enumerate() {
                let random =
                    |purpose: &str, share: usize| resume_token.derive(&(purpose, table_group, chunk, share));
                // The one share that is not a seed takes turns, so that the parties' disks fill evenly.
                let written_out = (name.hospital as usize + chunk) % 3;
                let shares = share_chunk(&plain.spool.get(&slot)?, size, written_out, random);
                chunks.push(shares.each_ref().map(Object::commitment));
                for (share, object) in shares.into_iter().enumerate() {
                    objects.insert(object.commitment(), (share, spool.put(object.bytes().clone())?));
                }
                step();
            }
            datasets.push(Dataset { folder: name.folder(&nonce), size, chunks });
        }
        let manifest = Manifest::new(input.schema_id, plain.sizes, datasets);
        let batch = Batch { name, content: plain.content, nonce, manifest };
        Ok(Self { batch, resume_token, spool, objects })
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
    /// Two spools are in use at a time, or one beside the rows that are being sorted.
    fn spool(&self) -> Spool {
        Spool::new(&self.folder, self.memory_bytes / 4)
    }
}

fn read_runs(input: &Input, progress: &dyn Fn(Progress)) -> Result<(Runs, Sizes), Failure> {
    let Input { schema, name, files, workspace, .. } = input;
    let mut runs = Runs::new(workspace.spool(), schema.table_groups.len());
    let (mut builder, mut rows) = (BatchBuilder::new(schema, name.hospital), 0);
    let mut relief = |builder: &mut BatchBuilder| {
        rows += STRIDE_ROWS;
        progress(Progress::Reading { rows });
        let held_bytes: usize = builder.held().iter().map(PackedRows::sorting_bytes).sum();
        if held_bytes > workspace.memory_bytes / 4 { runs.take(builder.held()) } else { Ok(()) }
    };
    read_files(schema, files, &mut builder, &mut relief).map_err(refused)?;
    let sizes = builder.sizes().map_err(refused)?;
    runs.take(builder.held()).map_err(refused)?;
    Ok((runs, sizes))
}

impl Chunks {
    fn merge(input: &Input, runs: Runs, sizes: Sizes, step: &mut dyn FnMut()) -> io::Result<Self> {
        let (schema, mut mac, mut spool) =
            (&input.schema, content_mac(input, &sizes), input.workspace.spool());
        let mut table_groups = Vec::new();
        for (number, (table_group, extent)) in schema.table_groups.iter().zip(&sizes.table_groups).enumerate()
        {
            let format = RowFormat::new(&table_group.layout);
            let (mut rows, mut slots) = (runs.merge(number, &format)?, Vec::new());
            for _ in 0..extent.chunks {
                let bytes =
                    rows.next_chunk(extent.len)?.iter().map(Plane::as_bytes).collect::<Vec<_>>().concat();
                mac.update(&bytes);
                slots.push(spool.put(bytes.into())?);
                step();
            }
            table_groups
                .push((ChunkSize { planes: table_group.layout.batch_planes, rows: extent.len }, slots));
        }
        Ok(Self { spool, table_groups, sizes, content: Digest(mac.finalize().into()) })
    }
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
    let masked = planes.chunks(size.rows.div_ceil(8)).zip(0..).map(|(bytes, stream)| {
        let plane = Plane::from_bytes(size.rows, bytes).expect("these were a plane's bytes");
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
fn content_mac(input: &Input, sizes: &Sizes) -> blake3::Hasher {
    let mut mac = blake3::Hasher::new_keyed(&input.profile.key.secret("trefoil batch content"));
    mac.update(&encode(&(&input.name, input.schema_id, &sizes.table_rows)));
    mac
}

/// Bad files and a bad work folder are both for the hospital to repair.
fn refused(error: impl ToString) -> Failure {
    Failure::Refused(error.to_string())
}
