//! Drains a node and takes it back, or removes it and adds a blank one at its address.

use anyhow::{Context, Result};
use jovial_client::ErrorKind;
use jovial_proto::control::{CatalogMutation, NodeEntry};

use super::{Operator, RETRY_INTERVAL};
use crate::process::retry_until_available;
use crate::record::Target;

impl Operator<'_> {
    pub(super) async fn change_membership(&self) -> Result<()> {
        let launcher = self.launcher;
        let index = self.draw_index(launcher.store.addresses.len()) as u32;
        let node = self.find_node(index).await?.context("a node is not in the topology")?.id;
        let target = Target::Store(index);
        if self.draw_index(3) == 0 {
            launcher.print_event(format_args!("operator: draining {target}"));
            self.change_node(CatalogMutation::DrainNode { node, is_draining: true }).await?;
            self.pause_about(launcher.workload().operator.membership_interval_ms).await;
            launcher.print_event(format_args!("operator: undraining {target}"));
            return self.change_node(CatalogMutation::DrainNode { node, is_draining: false }).await;
        }

        launcher.print_event(format_args!("operator: removing {target}"));
        launcher.store.set_leaving_node(Some(index));
        self.change_node(CatalogMutation::RemoveNode { node }).await?;
        let is_present = loop {
            tokio::time::sleep(RETRY_INTERVAL).await;
            let entry = self.find_node(index).await?.map(|entry| entry.id);
            if entry != Some(node) && !launcher.faulted_targets.borrow().contains(&target) {
                break entry.is_some();
            }
        };
        // A node whose disk a fault has wiped meanwhile has joined again by itself.
        launcher.store.replace_removed_node(index, !is_present)?;
        launcher.store.set_leaving_node(None);
        while self.find_node(index).await?.is_none() {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        launcher.print_event(format_args!("operator: a new node has joined as {target}"));
        Ok(())
    }

    /// Returns the member at the address of the node at `index`.
    async fn find_node(&self, index: u32) -> Result<Option<NodeEntry>> {
        let (client, store) = (&self.launcher.client, &self.launcher.store);
        let nodes = retry_until_available(|| client.get_cluster_status()).await?.nodes;
        let mut entries = nodes.into_iter().map(|node| node.entry);
        Ok(entries.find(|entry| entry.address == store.addresses[index as usize]))
    }

    async fn change_node(&self, mutation: CatalogMutation) -> Result<()> {
        match retry_until_available(|| self.launcher.client.change_catalog(mutation.clone())).await
        {
            // An attempt with an unknown outcome has removed the node.
            Err(error) if error.kind == ErrorKind::NotFound => Ok(()),
            result => Ok(result.map(drop)?),
        }
    }
}
