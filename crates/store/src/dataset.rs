//! The public names of stored shares.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// A hash of public data, or of secret data together with a salt.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// Hashes a value's canonical encoding. `purpose` keeps hashes of different things apart.
    pub fn of(purpose: &str, value: &impl Serialize) -> Self {
        Self(blake3::derive_key(purpose, &crate::encode(value)))
    }

    /// Reads back what `Display` wrote.
    pub fn parse(hex: &str) -> Option<Self> {
        blake3::Hash::from_hex(hex).ok().map(|hash| Self(hash.into()))
    }
}

/// Hexadecimal where people may read it, as in a receipt.
impl Serialize for Digest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Digest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer).map(Self);
        }
        Self::parse(&String::deserialize(deserializer)?).ok_or_else(|| de::Error::custom("not a digest"))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&blake3::Hash::from(self.0).to_hex())
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.to_string()[..12])
    }
}

/// The hash of a share object's header. The header holds a salt that the third party lacks, so the
/// commitment may be published. It is also the object's file name.
pub type Commitment = Digest;

/// The two shares that a party holds: its own number and the next.
pub fn shares_of(party: usize) -> [usize; 2] {
    [party, (party + 1) % 3]
}

/// The two parties that hold a share.
pub fn holders_of(share: usize) -> [usize; 2] {
    [share, (share + 2) % 3]
}

/// A group of objects that are made together and deleted together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Folder {
    /// The raw shares from one try at uploading a batch.
    Upload(Digest),
    /// The timelines from one merge.
    Timelines {
        /// The number of the snapshot that they were made for.
        snapshot: u64,
        /// Tells apart the merges that were begun for that snapshot.
        nonce: u64,
    },
    /// The raw shares from one try at rewriting a batch.
    Rewrite {
        /// The number of the entry that they were made for.
        snapshot: u64,
        /// Tells apart the batches, and the tries.
        id: Digest,
    },
    /// A saved table. No entry lists it.
    Table {
        /// The number of the snapshot that it is of.
        snapshot: u64,
        /// Tells apart the queries that make one.
        id: Digest,
    },
}

impl Folder {
    pub(crate) const UPLOADS: &str = "uploads";
    pub(crate) const TIMELINES: &str = "timelines";
    pub(crate) const TABLES: &str = "tables";

    /// Whether it is for the shares of a batch.
    pub fn is_raw(self) -> bool {
        matches!(self, Self::Upload(_) | Self::Rewrite { .. })
    }

    /// The number of the only entry that can be the first to list it. Any can list an upload.
    pub fn made_for(self) -> Option<u64> {
        match self {
            Self::Upload(_) | Self::Table { .. } => None,
            Self::Timelines { snapshot, .. } | Self::Rewrite { snapshot, .. } => Some(snapshot),
        }
    }

    /// Reads back what `Display` wrote.
    pub(crate) fn parse(path: &str) -> Option<Self> {
        match path.split_once('/')? {
            (Self::UPLOADS, name) => match name.split_once('-') {
                Some((snapshot, id)) => {
                    Some(Self::Rewrite { snapshot: snapshot.parse().ok()?, id: Digest::parse(id)? })
                }
                None => Digest::parse(name).map(Self::Upload),
            },
            (Self::TIMELINES, name) => {
                let (snapshot, nonce) = name.split_once('-')?;
                Some(Self::Timelines { snapshot: snapshot.parse().ok()?, nonce: nonce.parse().ok()? })
            }
            (Self::TABLES, name) => {
                let (snapshot, id) = name.split_once('-')?;
                Some(Self::Table { snapshot: snapshot.parse().ok()?, id: Digest::parse(id)? })
            }
            _ => None,
        }
    }
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Upload(id) => write!(f, "{}/{id}", Self::UPLOADS),
            Self::Rewrite { snapshot, id } => write!(f, "{}/{snapshot}-{id}", Self::UPLOADS),
            Self::Timelines { snapshot, nonce } => write!(f, "{}/{snapshot}-{nonce}", Self::TIMELINES),
            Self::Table { snapshot, id } => write!(f, "{}/{snapshot}-{id}", Self::TABLES),
        }
    }
}

/// The size of one chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkSize {
    /// The number of planes.
    pub planes: usize,
    /// The number of bits in each plane.
    pub rows: usize,
}

/// One share of one chunk: all that is needed to find the object and to check it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    /// Where it lies.
    pub folder: Folder,
    /// Which of the three shares it is. Its commitment covers that, so it cannot pass for another.
    pub share: usize,
    /// What it must hash to.
    pub commitment: Commitment,
    /// What it must hold.
    pub size: ChunkSize,
}

impl fmt::Display for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.folder, self.commitment)
    }
}

/// The stored planes of one table group: its timeline, or its part of a raw batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dataset {
    /// Where its objects lie.
    pub folder: Folder,
    /// The size of each chunk.
    pub size: ChunkSize,
    /// For each chunk, the commitments to shares 0, 1 and 2.
    pub chunks: Vec<[Commitment; 3]>,
}

impl Dataset {
    /// The timeline of a table group that has no rows.
    pub fn empty() -> Self {
        let folder = Folder::Timelines { snapshot: 0, nonce: 0 };
        Self { folder, size: ChunkSize { planes: 0, rows: 0 }, chunks: Vec::new() }
    }

    /// Whether it has salts that only each share's two holders know. A hospital chose those of its upload.
    pub fn has_secret_salts(&self) -> bool {
        !self.folder.is_raw() && !self.chunks.is_empty()
    }

    /// The object that holds one share of one chunk.
    pub fn object(&self, chunk: usize, share: usize) -> ObjectId {
        ObjectId { folder: self.folder, share, commitment: self.chunks[chunk][share], size: self.size }
    }

    /// The objects of one share, chunk by chunk.
    pub fn objects_of_share(&self, share: usize) -> impl Iterator<Item = ObjectId> + '_ {
        (0..self.chunks.len()).map(move |chunk| self.object(chunk, share))
    }

    /// The objects that a party must hold, each with the number of its share.
    pub fn objects_of_party(&self, party: usize) -> impl Iterator<Item = (usize, ObjectId)> + '_ {
        shares_of(party).into_iter().flat_map(|share| self.objects_of_share(share).map(move |id| (share, id)))
    }
}
