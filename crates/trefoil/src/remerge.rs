//! `trefoil remerge`.

use crate::failure::Failure;
use crate::files::ProfileOption;
use crate::progress::Line;

pub async fn run(profile: ProfileOption) -> Result<(), Failure> {
    let profile = profile.load()?;
    let line = Line::new("The parties are merging all batches anew");
    let snapshot = trefoil_client::remerge::remerge(&profile).await?;
    drop(line);
    println!("Snapshot {snapshot} is made anew from the raw batches.");
    Ok(())
}
