//! Has a real controller and worker maintain the union of two of the load's tables. The view less
//! the second table is recorded as a read of the first.

use anyhow::Result;
use jovial_client::{Collection, ErrorKind, ReadTarget, ReadTime, Row};
use jovial_services::{OperatorWorkload, ViewSpec, create_views, drop_view};

use super::Operator;
use crate::history::Contents;
use crate::run::store::VIEW_CLUSTER;

const VIEW_NAME: &str = "views/union";
const READ_COUNT: u32 = 8;

impl Operator<'_> {
    /// Replaces the view, and reads it several times. Sometimes it restarts a service meanwhile.
    pub(super) async fn check_view(&self) -> Result<()> {
        let (launcher, lease) = (self.launcher, self.get_lease().await?);
        let first = launcher.layout.get_tenant_tables(self.draw_tenant()).start;
        let second = launcher.layout.get_tenant_tables(self.draw_tenant()).start + 1;
        if let Err(error) = drop_view(&lease, VIEW_NAME).await
            && error.kind != ErrorKind::NotFound
        {
            return Err(error.into());
        }
        let spec = ViewSpec {
            name: VIEW_NAME.into(),
            cluster: VIEW_CLUSTER.into(),
            plan: "union".into(),
            inputs: [first, second].map(|number| self.get_collection(number).name().into()).into(),
        };
        create_views(&lease, &OperatorWorkload, &[spec]).await?;
        let view = launcher.client.resolve_current_collections(&[VIEW_NAME]).await?.remove(0);
        for _ in 0..READ_COUNT {
            self.read_view(&view, first, second).await?;
            if self.draw_index(4 * READ_COUNT as usize) == 0 {
                launcher.store.restart_service(self.draw_index(2))?;
            }
            self.pause_about(launcher.workload().operator.view_interval_ms / READ_COUNT).await;
        }
        Ok(())
    }

    async fn read_view(&self, view: &Collection, first: u32, second: u32) -> Result<()> {
        let targets = [view, self.get_collection(second)].map(ReadTarget::all);
        let snapshot = self.launcher.client.read(&targets, ReadTime::Latest).await?;
        let retractions = snapshot.rows(1).map(|row| Row { diff: -row.diff, ..row });
        let difference = Contents::from_rows(snapshot.rows(0).chain(retractions));
        self.record_contents(first, snapshot.timestamp(), difference.build_slices(first));
        let contents = Contents::from_rows(snapshot.rows(1));
        self.record_contents(second, snapshot.timestamp(), contents.build_slices(second));
        Ok(())
    }
}
