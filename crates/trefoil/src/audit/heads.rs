//! The file in which an audit leaves what it has seen.
//!
//! It is TOML. The answered queries follow as comments, one to a line, so that only a whole audit has to parse them.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::PathBuf;

use trefoil_client::audit::Seen;
use trefoil_store::Digest;

use crate::failure::{Blame, Failure};
use crate::files::write_whole;

const HEADING: &str = "# The queries that were answered:\n";

pub struct Heads {
    path: PathBuf,
    /// Without the queries that are `unread`.
    pub seen: Seen,
    unread: Option<BufReader<File>>,
}

impl Heads {
    /// The file need not exist.
    pub fn open(path: PathBuf) -> Result<Self, Failure> {
        if !path.exists() {
            return Ok(Self { path, seen: Seen::default(), unread: None });
        }
        let (mut file, mut text) =
            (BufReader::new(File::open(&path).or_bad_input(path.display())?), String::new());
        while file.read_line(&mut text).or_bad_input(path.display())? > 0 && !text.ends_with(HEADING) {}
        // The wrong file may hold keys, so the error does not quote it.
        let seen =
            toml::from_str(&text).map_err(|error| error.message().to_owned()).or_bad_input(path.display())?;
        Ok(Self { path, seen, unread: Some(file) })
    }

    /// All that the file has.
    pub fn take_all(&mut self) -> Result<Seen, Failure> {
        let mut seen = std::mem::take(&mut self.seen);
        for line in self.unread.take().into_iter().flat_map(BufRead::lines) {
            let name = line.or_bad_input(self.path.display())?.strip_prefix("# ").and_then(Digest::parse);
            seen.answered.insert(name.ok_or("a line names no query").or_bad_input(self.path.display())?);
        }
        Ok(seen)
    }

    /// Writes what has been `seen`, beside the queries that were not read.
    pub fn replace(self, mut seen: Seen) -> Result<(), Failure> {
        let answered = std::mem::take(&mut seen.answered);
        let text = toml::to_string(&seen).or_bad_input(self.path.display())?;
        write_whole(&self.path, |file| {
            let mut file = BufWriter::new(file);
            write!(file, "{text}\n{HEADING}")?;
            self.unread.map(|mut unread| io::copy(&mut unread, &mut file)).transpose()?;
            answered.iter().try_for_each(|name| writeln!(file, "# {name}"))?;
            file.flush()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_answered_query_is_dropped_by_an_audit_that_does_not_read_them() {
        let folder = tempfile::tempdir().unwrap();
        let (path, names) = (folder.path().join("heads"), [1, 2, 3].map(|byte| Digest([byte; 32])));
        // As release 0.3.0 has written it.
        crate::files::write_toml(&path, &Seen { answered: [names[0]].into(), ..Seen::default() }).unwrap();
        for &name in &names[1..] {
            let heads = Heads::open(path.clone()).unwrap();
            let mut seen = heads.seen.clone();
            seen.answered.insert(name);
            heads.replace(seen).unwrap();
        }
        let mut heads = Heads::open(path).unwrap();
        assert!(heads.seen.answered.is_empty());
        assert_eq!(heads.take_all().unwrap().answered, names.into());
    }
}
