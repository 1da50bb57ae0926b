//! `trefoil upload --refresh`.

use trefoil_client::files::Action;
use trefoil_client::upload::{self, Answering, Duplicates, FullExport, Refreshed};
use trefoil_store::BatchKind;

use super::{Upload, check, confirm, warn, warn_if_unsaved, warn_of_unreached_tables};
use crate::failure::Failure;
use crate::files::schema_of;

pub(super) async fn run(arguments: Upload) -> Result<(), Failure> {
    let (profile, workspace) = (arguments.profile.load()?, arguments.sending.workspace());
    let tables = arguments.files.into_iter().map(|(table, source)| (Action::Insert(table), source));
    let opt_outs =
        arguments.opt_outs.map(|source| arguments.options.clone().export(vec![(Action::Withdraw, source)]));
    let export = FullExport {
        tables: arguments.options.export(tables.collect())?,
        opt_outs: opt_outs.transpose()?,
        ends: arguments.end_list.into_iter().collect(),
        answering: arguments
            .answer
            .map(|code| Answering { code, gives_up_snapshots: arguments.give_up_snapshots }),
    };
    let Some(name) = arguments.batch.filter(|_| !arguments.check) else {
        export.check_tables(&schema_of(&profile).await?)?;
        let exports = Vec::from_iter([&export.tables].into_iter().chain(&export.opt_outs));
        return check(&profile, &exports, &workspace).await;
    };
    let duplicates = if arguments.allow_duplicates { Duplicates::Allow } else { Duplicates::Refuse };
    let is_answer = export.answering.is_some();
    let (receipts, mut opt_outs) = (arguments.profile.notes(), None);
    let rows = arguments.sending.report(BatchKind::Rows, async |show| {
        let Refreshed { rows, list } =
            upload::refresh(&profile, Some(&receipts), &name, export, duplicates, &workspace, show).await?;
        opt_outs = list;
        Ok(rows)
    });
    let number = rows.await?.acknowledgment.receipt.fate.added.number;
    let mut text = format!(
        "All three parties hold {name}, since snapshot {number}. It has superseded your earlier batches."
    );
    if let Some(list) = &opt_outs {
        warn_if_unsaved(list);
        warn_of_unreached_tables(&schema_of(&profile).await?, "Leave those patients' rows out of its file.");
        text += &format!(" Its opt-out list is {}.", list.acknowledgment.receipt.name.name);
    }
    confirm(&text);
    // The change is made, so a party that is away now does not fail it.
    if is_answer
        && let Ok(advice) = upload::advice(&profile, &receipts).await
        && !advice.is_empty()
    {
        warn(&format!("Further steps are due. {advice}"));
    }
    Ok(())
}
