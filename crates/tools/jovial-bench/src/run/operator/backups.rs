//! Backs up one tenant, and records the backup's contents for the checker.

use anyhow::{Context, Result};
use jovial_backup::{Backup, create_backup};
use jovial_check::history::{Call, Reply};
use tempfile::TempDir;

use super::Operator;
use super::recreation::SCRATCH_TENANT;
use crate::history::Contents;

async fn read_contents(backup: &Backup, name: &str) -> Result<Contents> {
    let updates = backup.read_updates(name).await?;
    Ok(Contents::from_rows(updates.iter().flat_map(|(_, rows)| rows.iter())))
}

impl Operator<'_> {
    /// Backs up the scratch tables, which are re-created meanwhile, or a tenant of the load.
    pub(super) async fn check_backup(&self) -> Result<()> {
        let (launcher, lease) = (self.launcher, self.get_lease().await?);
        let directory = TempDir::with_prefix_in("backup-", &launcher.settings.output_directory)?;
        if self.draw_scratch_table().is_some() && self.draw_index(2) == 0 {
            // The checker expects only the tables whose creation the history has.
            let call_id = launcher.history.record_call(Call::CreateBackup);
            let backup = create_backup(&lease, directory.path(), Some(SCRATCH_TENANT)).await?;
            let mut tables = Vec::new();
            for saved in backup.list_collections() {
                let slices = read_contents(&backup, &saved.name).await?.build_slices(0);
                tables.push((saved.name, slices));
            }
            let reply = Reply::BackedUp { timestamp: backup.summarize().timestamp.0, tables };
            launcher.history.record_reply(call_id, Ok(reply));
            return Ok(());
        }

        let numbers = Vec::from_iter(launcher.layout.list_tenant_collections(self.draw_tenant()));
        let tenant = self.get_collection(numbers[0]).name().split('/').next();
        let backup = create_backup(&lease, directory.path(), tenant).await?;
        let saved = backup.list_collections();
        for number in numbers {
            let name = self.get_collection(number).name();
            let saved = saved.iter().find(|saved| saved.name == name);
            let upper = saved.with_context(|| format!("the backup lacks {name}"))?.upper;
            if upper.0 > 0 {
                let slices = read_contents(&backup, name).await?.build_slices(number);
                self.record_contents(number, upper.previous(), slices);
            }
        }
        Ok(())
    }
}
