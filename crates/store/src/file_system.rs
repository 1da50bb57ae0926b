//! What kind of file system a folder is on, by the numbers that Linux's `statfs` gives.

use std::path::Path;

/// Those that a power cut or a restart empties.
const VOLATILE: [(u32, &str); 3] = [
    (0x0102_1994, "its folder is on tmpfs, which is kept in memory"),
    (0x8584_58f6, "its folder is on ramfs, which is kept in memory"),
    (0x794c_7630, "its folder is on an overlay file system, which usually goes with its container"),
];
/// Those that several machines can mount.
const SHARED: [(u32, &str); 9] = [
    (0x6969, "NFS"),
    (0xff53_4d42, "CIFS"),
    (0xfe53_4d42, "SMB"),
    (0x00c3_6400, "CephFS"),
    (0x0bd0_0bd0, "Lustre"),
    (0x4750_4653, "GPFS"),
    (0x5346_414f, "AFS"),
    (0x0116_1970, "GFS2"),
    (0x7461_636f, "OCFS2"),
];

#[derive(Clone, Copy)]
pub(crate) struct FileSystem(pub u32);

impl FileSystem {
    pub fn of(folder: &Path) -> Option<Self> {
        let found = rustix::fs::statfs(folder).ok().filter(|_| cfg!(target_os = "linux"));
        Some(Self(found?.f_type as u32))
    }

    /// Why it may lose what is written to it.
    pub fn volatility(self) -> Option<&'static str> {
        self.among(&VOLATILE)
    }

    /// Its name, if other machines may have it mounted too.
    pub fn name_if_shared(self) -> Option<&'static str> {
        self.among(&SHARED)
    }

    fn among(self, kinds: &[(u32, &'static str)]) -> Option<&'static str> {
        kinds.iter().find(|(number, _)| *number == self.0).map(|(_, text)| *text)
    }
}
