//! Where a party's store is, and what it is encrypted under.

use crate::StoreKey;

/// A party's store.
#[derive(Clone, Debug)]
pub struct Location {
    /// A folder, or `http(s)://[KEY:SECRET@]HOST/BUCKET` for S3.
    pub address: String,
    /// With none, files are written as they are.
    pub key: Option<StoreKey>,
}

/// A store that is not encrypted.
impl<T: AsRef<str> + ?Sized> From<&T> for Location {
    fn from(address: &T) -> Self {
        Self { address: address.as_ref().to_owned(), key: None }
    }
}

impl From<&Location> for Location {
    fn from(location: &Location) -> Self {
        location.clone()
    }
}
