//! A batch becomes three shares, on the hospital's own machine.

use std::collections::HashMap;

use trefoil_bits::Plane;
use trefoil_store::{Batch, BatchName, ChunkSize, Commitment, Dataset, Digest, Object, Seed, encode};
use trefoil_wire::{PrivateKey, random_bytes};

/// One try at an upload: its public description, and all three shares.
pub(super) struct SharedBatch {
    pub(super) batch: Batch,
    objects: HashMap<Commitment, (usize, Object)>,
}

impl SharedBatch {
    /// Shares `plain` with fresh randomness.
    pub(super) fn new(
        schema: &trefoil_schema::Schema,
        name: BatchName,
        key: &PrivateKey,
        plain: trefoil_ingest::Batch,
    ) -> Self {
        let (content, nonce) = (content_mac(key, &name, &plain), Digest(random_bytes()));
        let mut objects = HashMap::new();
        let mut datasets = Vec::new();
        for (family, chunks) in plain.planes.into_iter().enumerate() {
            let planes = schema.families[family].layout.batch_planes;
            let size = ChunkSize { planes, rows: plain.sizes.families[family].len };
            // The one share that is not a seed takes turns, so that the parties' disks fill evenly.
            let shared = chunks.into_iter().zip(name.hospital as usize..).map(|(planes, turn)| {
                let shares = share_chunk(&planes, size, turn % 3);
                let commitments = shares.each_ref().map(Object::commitment);
                objects.extend(commitments.into_iter().zip(shares.into_iter().enumerate()));
                commitments
            });
            datasets.push(Dataset { folder: name.folder(&nonce), size, chunks: shared.collect() });
        }
        Self { batch: Batch { name, content, nonce, table_rows: plain.sizes.table_rows, datasets }, objects }
    }

    /// An object that `party` asked for, unless it is of the share which that party must not see.
    pub(super) fn object_for(&self, party: usize, commitment: &Commitment) -> Option<&Object> {
        let (share, object) = self.objects.get(commitment)?;
        trefoil_store::shares_of(party).contains(share).then_some(object)
    }

    /// The bytes that the three parties are to receive in all.
    pub(super) fn bytes_to_send(&self) -> u64 {
        self.objects.values().map(|(_, object)| 2 * object.bytes().len() as u64).sum()
    }
}

/// Two shares are seeds. Share number `written_out` makes the XOR of the three equal `planes`.
fn share_chunk(planes: &[Plane], size: ChunkSize, written_out: usize) -> [Object; 3] {
    let seeds = [(); 2].map(|()| Seed(random_bytes()));
    let [a, b] = seeds.each_ref().map(Seed::planes);
    let masked = planes.iter().zip(0..).map(|(plane, stream)| {
        Plane::xor_all(&[plane, &a.plane(stream, size.rows), &b.plane(stream, size.rows)])
    });
    let first = Object::from_planes(&random_bytes(), &masked.collect::<Vec<_>>());
    let [second, third] = seeds.map(|seed| Object::from_seed(&random_bytes(), &seed, size));
    let mut shares = [first, second, third];
    shares.rotate_right(written_out);
    shares
}

/// The planes do not depend on the order of the rows or the format of the files, so neither does
/// this. The name is included, so that equal rows under two names cannot be recognised.
fn content_mac(key: &PrivateKey, name: &BatchName, plain: &trefoil_ingest::Batch) -> Digest {
    let mut mac = blake3::Hasher::new_keyed(&key.secret("trefoil batch content"));
    mac.update(&encode(&(name, &plain.sizes.table_rows)));
    for plane in plain.planes.iter().flatten().flatten() {
        mac.update(plane.as_ref());
    }
    Digest(mac.finalize().into())
}
