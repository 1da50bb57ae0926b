//! The format of a share object: one share of one chunk.
//!
//! ```text
//! header   magic | share | planes | rows | form | salt | a seed, a start, or one hash for each plane
//! body     plane after plane, unless the header has a seed or a start
//! ```
//!
//! A *start* is the first bytes of the first plane, where all other bits are zero.
//!
//! The commitment is the hash of the header, so a reader can check any plane without reading the
//! others. The plane hashes are unsalted and would give the share away; like the share, they never
//! leave its two holders.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use trefoil_bits::{Plane, Prg};

use crate::{ChunkSize, Commitment, Digest, Folder, Key, ObjectId};

const MAGIC: &[u8; 8] = b"trefoil2";
const HASH_BYTES: usize = 32;
const SEED_BYTES: usize = 16;
/// Magic, the share's number, planes and rows.
const PREAMBLE_BYTES: usize = 25;
/// The preamble, the form and the salt.
const FIXED_BYTES: usize = PREAMBLE_BYTES + 1 + 32;
const FORM_PLANES: u8 = 0;
const FORM_SEED: u8 = 1;
const FORM_START: u8 = 2;
const START_BYTES: usize = 32;

/// A secret of the two holders of a share, which keeps the third party from testing guesses
/// against the commitment.
pub type Salt = [u8; 32];

/// A secret that stands for a whole chunk of pseudorandom planes.
#[derive(Clone, zeroize::ZeroizeOnDrop)]
pub struct Seed(pub [u8; SEED_BYTES]);

impl Seed {
    /// A seed that just the holders of `secret` know.
    pub fn derive(secret: &[u8; 32]) -> Self {
        Self(*blake3::derive_key("trefoil share seed", secret).first_chunk().expect("a key is longer"))
    }

    /// The generator whose stream number `i` is plane number `i` of the chunk.
    pub fn planes(&self) -> Prg {
        Prg::new(&self.0)
    }
}

/// The bytes of a share object, known to match its commitment.
#[derive(Clone)]
pub struct Object {
    share: usize,
    commitment: Commitment,
    size: ChunkSize,
    bytes: Bytes,
}

impl Object {
    /// An object that holds these planes, which must be equally long.
    pub fn from_planes(share: usize, salt: &Salt, planes: &[Plane]) -> Self {
        let size = ChunkSize { planes: planes.len(), rows: planes.first().map_or(0, Plane::len) };
        let mut bytes = fixed_header(share, size, FORM_PLANES, salt);
        bytes.reserve_exact(size.object_bytes() - FIXED_BYTES);
        bytes.resize(size.header_bytes(), 0);
        for (index, plane) in planes.iter().enumerate() {
            assert_eq!(plane.len(), size.rows, "the planes of a chunk are equally long");
            let plane = plane.as_ref();
            bytes[hash_range(index)].copy_from_slice(blake3::hash(plane).as_bytes());
            bytes.extend_from_slice(plane);
        }
        Self { share, commitment: commit(&bytes[..size.header_bytes()]), size, bytes: bytes.into() }
    }

    /// An object that holds only the seed of its planes.
    pub fn from_seed(share: usize, salt: &Salt, seed: &Seed, size: ChunkSize) -> Self {
        let mut bytes = fixed_header(share, size, FORM_SEED, salt);
        bytes.extend_from_slice(&seed.0);
        Self { share, commitment: commit(&bytes), size, bytes: bytes.into() }
    }

    /// An object that holds only the start of these planes. `None` unless all their other bits are zero.
    pub fn from_start(share: usize, salt: &Salt, planes: &[Plane]) -> Option<Self> {
        let size = ChunkSize { planes: planes.len(), rows: planes.first()?.len() };
        let start = planes[0].as_bytes().first_chunk::<START_BYTES>().filter(|_| size.has_start())?;
        let mut bytes = fixed_header(share, size, FORM_START, salt);
        bytes.extend_from_slice(start);
        let object = Self { share, commitment: commit(&bytes), size, bytes: bytes.into() };
        let header = Header::new(size, object.bytes.clone());
        (header.implied_planes(&Vec::from_iter(0..size.planes))? == planes).then_some(object)
    }

    /// Checks every byte of an object that came from a disk or from somebody else.
    pub fn verify(id: &ObjectId, bytes: Bytes) -> Option<Self> {
        let (header, &ObjectId { share, commitment, size, .. }) = (Header::verify(id, &bytes)?, id);
        let sound = match header.has_body() {
            false => bytes.len() == header.bytes.len(),
            true => {
                bytes.len() == size.object_bytes()
                    && (0..size.planes).all(|index| header.matches(index, &bytes[size.plane_range(index)]))
            }
        };
        sound.then_some(Self { share, commitment, size, bytes })
    }

    /// Its first `count` planes.
    pub fn planes(&self, count: usize) -> Vec<Plane> {
        let written = |index| Plane::from_bytes(self.size.rows, &self.bytes[self.size.plane_range(index)]);
        let header = Header::new(self.size, self.bytes.clone());
        let implied = header.implied_planes(&Vec::from_iter(0..count));
        implied.unwrap_or_else(|| (0..count).map_while(written).collect())
    }

    /// The name that it has in `folder`.
    pub fn id_in(&self, folder: Folder) -> ObjectId {
        ObjectId { folder, share: self.share, commitment: self.commitment, size: self.size }
    }

    /// The object's commitment.
    pub fn commitment(&self) -> Commitment {
        self.commitment
    }

    /// The size of its chunk.
    pub fn size(&self) -> ChunkSize {
        self.size
    }

    /// The object as it is stored and sent.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

/// A header that matches its commitment.
#[derive(Clone)]
pub struct Header {
    size: ChunkSize,
    bytes: Bytes,
    /// That of its file, if that was sealed when it was last seen. A repair may seal it, and clones learn that together.
    pub(crate) key: Arc<Mutex<Option<Key>>>,
}

impl Header {
    fn new(size: ChunkSize, bytes: Bytes) -> Self {
        Self { size, bytes, key: Arc::default() }
    }

    /// Checks the header at the start of `prefix`.
    pub(crate) fn verify(id: &ObjectId, prefix: &Bytes) -> Option<Self> {
        let &ObjectId { share, commitment, size, .. } = id;
        let length = match *prefix.get(PREAMBLE_BYTES)? {
            FORM_PLANES => size.header_bytes(),
            FORM_SEED => FIXED_BYTES + SEED_BYTES,
            FORM_START if size.has_start() => FIXED_BYTES + START_BYTES,
            _ => return None,
        };
        let header = prefix.get(..length)?;
        let sound = share < 3 && header.starts_with(&preamble(share, size)) && commit(header) == commitment;
        sound.then(|| Self::new(size, prefix.slice(..length)))
    }

    /// The salt that the commitment covers.
    pub fn salt(&self) -> Salt {
        *self.bytes[..FIXED_BYTES].last_chunk().expect("a header has a salt")
    }

    pub(crate) fn has_body(&self) -> bool {
        self.bytes[PREAMBLE_BYTES] == FORM_PLANES
    }

    /// The planes with these numbers, if the object has no body.
    pub(crate) fn implied_planes(&self, numbers: &[usize]) -> Option<Vec<Plane>> {
        let (rest, rows) = (&self.bytes[FIXED_BYTES..], self.size.rows);
        match self.bytes[PREAMBLE_BYTES] {
            FORM_SEED => {
                let streams = Seed(*rest.first_chunk()?).planes();
                Some(numbers.iter().map(|&number| streams.plane(number as u64, rows)).collect())
            }
            FORM_START => {
                let (start, zeros) = (Plane::from_bytes(8 * START_BYTES, rest)?, Plane::zeros(rows));
                let first = || Plane::concat(&[&start, &zeros.slice(0, rows - start.len())]);
                Some(
                    numbers.iter().map(|&number| if number == 0 { first() } else { zeros.clone() }).collect(),
                )
            }
            _ => None,
        }
    }

    /// Plane number `index`, if `bytes` is what the header commits to.
    pub(crate) fn plane(&self, index: usize, bytes: &[u8]) -> Option<Plane> {
        Plane::from_bytes(self.size.rows, bytes).filter(|_| self.matches(index, bytes))
    }

    fn matches(&self, index: usize, bytes: &[u8]) -> bool {
        blake3::hash(bytes) == self.bytes[hash_range(index)]
    }
}

impl ChunkSize {
    /// The length of an object that holds its planes. No object of this size is longer.
    pub fn object_bytes(self) -> usize {
        self.plane_range(self.planes).start
    }

    /// The lengths that an object of this size can have.
    pub(crate) fn object_lengths(self) -> [usize; 3] {
        [self.object_bytes(), FIXED_BYTES + SEED_BYTES, FIXED_BYTES + START_BYTES]
    }

    fn has_start(self) -> bool {
        self.planes > 0 && self.rows >= 8 * START_BYTES
    }

    /// No header of an object of this size is longer.
    pub fn header_bytes(self) -> usize {
        FIXED_BYTES + HASH_BYTES * self.planes.max(1)
    }

    /// The `planes`, and all that lie wholly in the blocks which those touch. An object has blocks of `block_bytes`.
    pub fn planes_around(self, planes: &[usize], block_bytes: usize) -> Vec<usize> {
        let blocks = |plane| {
            let Range { start, end } = self.plane_range(plane);
            start / block_bytes..end.div_ceil(block_bytes)
        };
        let touched = BTreeSet::from_iter(planes.iter().flat_map(|&plane| blocks(plane)));
        (0..self.planes).filter(|&plane| blocks(plane).all(|block| touched.contains(&block))).collect()
    }

    pub(crate) fn plane_range(self, index: usize) -> Range<usize> {
        let length = self.rows.div_ceil(8);
        let start = self.header_bytes() + index * length;
        start..start + length
    }
}

fn hash_range(index: usize) -> Range<usize> {
    let start = FIXED_BYTES + index * HASH_BYTES;
    start..start + HASH_BYTES
}

fn preamble(share: usize, size: ChunkSize) -> Vec<u8> {
    [&MAGIC[..], &[share as u8], &(size.planes as u64).to_le_bytes(), &(size.rows as u64).to_le_bytes()]
        .concat()
}

fn fixed_header(share: usize, size: ChunkSize, form: u8, salt: &Salt) -> Vec<u8> {
    [&preamble(share, size)[..], &[form], salt].concat()
}

fn commit(header: &[u8]) -> Commitment {
    Digest(blake3::derive_key("trefoil share object commitment", header))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: ChunkSize = ChunkSize { planes: 3, rows: 70 };

    const FOLDER: Folder = Folder::Timelines { snapshot: 1, nonce: 0 };

    #[test]
    fn a_start_stands_for_planes_that_are_otherwise_zero_and_is_checked_like_any_object() {
        let planes = |set: [usize; 2]| [0, 1].map(|it| Plane::from_fn(300, |bit| [it, bit] == set));
        assert!(
            [[0, 256], [1, 0]].iter().all(|&set| Object::from_start(1, &[1; 32], &planes(set)).is_none())
        );
        let object = Object::from_start(1, &[1; 32], &planes([0, 255])).unwrap();
        let (id, bytes) = (object.id_in(FOLDER), object.bytes.clone());
        assert!(Header::verify(&id, &bytes).unwrap().implied_planes(&[0, 1]).unwrap() == planes([0, 255]));
        assert_ne!(Object::from_start(1, &[2; 32], &planes([0, 255])).unwrap().commitment, id.commitment);
        assert_any_change_is_noticed(&object);
    }

    fn both_forms(salt: &Salt) -> [Object; 2] {
        let seed = Seed([7; SEED_BYTES]);
        let planes: Vec<_> =
            (0..SIZE.planes).map(|index| seed.planes().plane(index as u64, SIZE.rows)).collect();
        [Object::from_planes(1, salt, &planes), Object::from_seed(1, salt, &seed, SIZE)]
    }

    #[test]
    fn any_change_to_an_object_is_noticed() {
        both_forms(&[1; 32]).iter().for_each(assert_any_change_is_noticed);
    }

    fn assert_any_change_is_noticed(object: &Object) {
        let sound = |bytes: Vec<u8>| Object::verify(&object.id_in(FOLDER), bytes.into()).is_some();
        assert!(sound(object.bytes.to_vec()));
        assert!(!sound([&object.bytes[..], &[0]].concat()));
        for at in 0..object.bytes.len() {
            let mut altered = object.bytes.to_vec();
            altered[at] ^= 1;
            assert!(!sound(altered), "byte {at} altered");
            assert!(!sound(object.bytes[..at].to_vec()), "cut at {at}");
        }
    }

    #[test]
    fn what_is_on_disk_keeps_its_meaning() {
        let commitments = both_forms(&[1; 32]).map(|object| format!("{:?}", object.commitment));
        assert_eq!(commitments, ["e2f3fa17e629", "8a1131479aa1"]);
    }

    #[test]
    fn an_object_passes_only_for_its_own_size_and_share() {
        for object in both_forms(&[1; 32]) {
            let id = object.id_in(FOLDER);
            let longer = ObjectId { size: ChunkSize { rows: 71, ..SIZE }, ..id };
            for other in [longer, ObjectId { share: 2, ..id }, ObjectId { share: 257, ..id }] {
                assert!(Object::verify(&other, object.bytes.clone()).is_none());
            }
        }
    }

    #[test]
    fn a_right_guess_without_the_salt_gives_another_commitment() {
        for (real, guess) in both_forms(&[1; 32]).iter().zip(both_forms(&[2; 32])) {
            assert_ne!(real.commitment, guess.commitment);
        }
    }
}
