//! Which release a program is.

use std::fmt;
use std::hint::black_box;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::endpoint::{ENGINE, STORED};

const MAX_VERSION_BYTES: usize = 40;

/// The numbers are read from this one place in the program's file, so a test can make another release of a copy.
#[repr(C)]
struct Stamp {
    marker: [u8; 24],
    engine: u32,
    stored: u32,
}

static STAMP: Stamp = Stamp { marker: *b"trefoil's release stamp:", engine: ENGINE, stored: STORED };

/// The version of this program's circuits, and of its messages to other nodes.
pub fn engine() -> u32 {
    black_box(&STAMP).engine
}

/// A release's name, such as `0.2.0-e31-s1`. Each party builds its own program, so no hash could serve as one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Release {
    version: String,
    /// Its [`engine`].
    pub engine: u32,
    /// The latest format of stored data that it can read and write.
    pub stored: u32,
}

impl Release {
    /// This program's.
    pub fn own() -> Self {
        Self { version: env!("CARGO_PKG_VERSION").into(), engine: engine(), stored: black_box(&STAMP).stored }
    }

    /// Whether the two differ in nothing that concerns another party. Each operator chooses among those alone.
    pub fn works_like(&self, other: &Self) -> bool {
        (self.engine, self.stored) == (other.engine, other.stored)
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-e{}-s{}", self.version, self.engine, self.stored)
    }
}

impl FromStr for Release {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let parse = || {
            let (rest, stored) = name.rsplit_once("-s")?;
            let (version, engine) = rest.rsplit_once("-e")?;
            let is_plain = version.len() <= MAX_VERSION_BYTES
                && version.starts_with(|it: char| it.is_ascii_digit())
                && version.chars().all(|it| it.is_ascii_alphanumeric() || ".+-".contains(it));
            is_plain.then_some(())?;
            Some(Self { version: version.into(), engine: engine.parse().ok()?, stored: stored.parse().ok()? })
        };
        let release = parse().filter(|release| release.to_string() == name);
        release
            .ok_or_else(|| format!("a release has a name like {}; `trefoil --version` shows it", Self::own()))
    }
}

impl TryFrom<String> for Release {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        name.parse()
    }
}

impl From<Release> for String {
    fn from(release: Release) -> Self {
        release.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_has_one_spelling_and_is_no_path() {
        assert_eq!(Release::own().to_string().parse(), Ok(Release::own()));
        assert_eq!("1.0.0-rc.1-e31-s2".parse::<Release>().unwrap().stored, 2);
        for name in
            ["1.0.0", "1.0-e031-s1", "1.0-e+1-s1", "../1-e1-s1", "1/../x-e1-s1", "1\n-e1-s1", "-e1-s1"]
        {
            assert!(name.parse::<Release>().is_err(), "{name}");
        }
    }
}
