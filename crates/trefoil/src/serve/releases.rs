//! The releases that an operator has installed on this machine. A node executes no other program.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rustix::fs::{Access, access};
use trefoil_node::{Config, Duty};
use trefoil_protocol::upgrade::{Inquiry, Line, Node};
use trefoil_records::Step;
use trefoil_wire::{Endpoint, Release};

/// A standby ends a paused coordinator only if their programs have one name.
const PROGRAM: &str = "trefoil";
const COMPLAINT_PERIOD: Duration = Duration::from_secs(60);

#[derive(Clone, clap::Args)]
pub struct Releases {
    /// The folder of installed releases
    #[arg(
        long = "releases",
        value_name = "FOLDER",
        env = "TREFOIL_RELEASES",
        default_value = "/usr/local/lib/trefoil"
    )]
    pub folder: PathBuf,
}

impl Releases {
    /// Those that this account can execute.
    pub fn installed(&self) -> BTreeMap<Release, PathBuf> {
        let entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let named =
            entries.filter_map(|it| Some((it.file_name().to_str()?.parse().ok()?, it.path().join(PROGRAM))));
        named
            .filter(|(_, path): &(_, PathBuf)| path.is_file() && access(path, Access::EXEC_OK).is_ok())
            .collect()
    }

    /// Copies this program in, whole or not at all. It replaces no other, which may be the way back.
    pub fn install_own(&self) -> io::Result<PathBuf> {
        let (folder, public) = (self.folder.join(Release::own().to_string()), Permissions::from_mode(0o755));
        // Nodes run under another account, whatever the installer's umask.
        for folder in [&self.folder, &folder].into_iter().filter(|folder| !folder.exists()) {
            fs::create_dir_all(folder)?;
            fs::set_permissions(folder, public.clone())?;
        }
        let (own, program) = (fs::read(std::env::current_exe()?)?, folder.join(PROGRAM));
        if fs::read(&program).is_ok_and(|other| other != own) {
            return Err(io::Error::other(format!(
                "another program is installed as {}; delete it first",
                Release::own()
            )));
        }
        let mut copy = tempfile::NamedTempFile::new_in(&folder)?;
        copy.write_all(&own)?;
        copy.as_file().set_permissions(public)?;
        copy.as_file().sync_all()?;
        copy.into_temp_path().persist(&program)?;
        [&folder, &self.folder].into_iter().try_for_each(|folder| File::open(folder)?.sync_all())?;
        Ok(program)
    }

    /// The program of another release than this one.
    pub fn program_of(&self, release: &Release) -> Result<PathBuf, String> {
        let missing = || format!("it is not installed in {}", self.folder.display());
        let program = self.installed().remove(release).ok_or_else(missing)?;
        if program.canonicalize().ok() == std::env::current_exe().ok() {
            return Err(format!("{} is really {}", program.display(), Release::own()));
        }
        Ok(program)
    }

    /// Keeps telling the party's coordinator what is installed here. Returns when that runs another release by a certificate.
    pub async fn follow_coordinator(&self, config: &Config, endpoint: &Endpoint) -> Release {
        let name = match &config.duty {
            Duty::Coordinator(own) => format!("coordinator {}", own.name),
            Duty::Worker(own) => format!("worker {} (process {})", own.host, std::process::id()),
        };
        let (mut line, mut next_complaint) = (Line::new(endpoint, endpoint.party()), Instant::now());
        loop {
            let releases = self.clone();
            let installed =
                tokio::task::spawn_blocking(move || releases.installed()).await.unwrap_or_default();
            let node = Node {
                name: name.clone(),
                running: Release::own(),
                installed: installed.into_keys().collect(),
            };
            if let Ok(report) = line.ask(&Inquiry { node: Some(node) }).await
                && let Some(Step { release, .. }) = report.tally.certified()
                && release.works_like(&report.running)
                && !release.works_like(&Release::own())
            {
                match self.program_of(release) {
                    Ok(_) => return release.clone(),
                    Err(why) if next_complaint <= Instant::now() => {
                        tracing::error!(%release, why, "cannot follow the coordinator");
                        next_complaint = Instant::now() + COMPLAINT_PERIOD;
                    }
                    Err(_) => {}
                }
            }
            line.pause().await;
        }
    }
}
