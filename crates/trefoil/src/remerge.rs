//! `trefoil remerge` and `trefoil refresh`.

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

pub async fn refresh(profile: ProfileOption) -> Result<(), Failure> {
    let profile = profile.load()?;
    let line = Line::new("The parties are drawing all shares afresh");
    let snapshot = trefoil_client::remerge::refresh(&profile).await?;
    drop(line);
    println!("Since snapshot {snapshot}, all shares are fresh. The old ones are being deleted.");
    Ok(())
}
