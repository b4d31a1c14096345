//! The calls on views and compute clusters.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use jovial_api as api;
use jovial_client::{Error, ErrorKind, Result, Timestamp, split_collection_name};
use jovial_reconciler::{ExternalWorkload, ViewSpec, ViewStatus, Workload};

use crate::access::Caller;
use crate::session::{Session, translate_fenced};

/// How long one `ReplaceView` waits for the new definition, and keeps its slot.
const REPLACEMENT_WAIT: Duration = Duration::from_secs(2);

impl Session {
    /// Returns the plan of a request, and the workload that checks it.
    fn select_plan(&self, op: String, plan: String) -> Result<(String, Arc<dyn Workload>)> {
        match (op.is_empty(), plan.is_empty()) {
            (_, true) => Ok((op, self.options.workload.clone())),
            (true, false) => Ok((plan, Arc::new(ExternalWorkload))),
            (false, false) => Err(Error::invalid("a view has either op or plan, not both")),
        }
    }

    pub async fn create_view(
        &self,
        caller: &Caller,
        request: api::CreateViewRequest,
    ) -> Result<api::CreateViewResponse> {
        caller.authorize_collection(&request.name)?;
        caller.authorize_collections(&request.inputs)?;
        let permit = self.take_name_memory(caller, &request.inputs)?;
        let api::CreateViewRequest { name, cluster, op, inputs, plan, issued_at } = request;
        self.check_call_age(issued_at).await?;
        let (plan, workload) = self.select_plan(op, plan)?;
        // The end of the call stops this, so a change that runs late reads no later owner of a name.
        let resolved = match self.client.resolve_current_collections(&inputs).await {
            // The creation reports this, after the faults of the request itself.
            Err(error) if error.kind == ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let input_ids = resolved.iter().map(|input| input.id()).collect();
        let specs = [ViewSpec { name, cluster, plan, inputs }];
        let lease = self.get_lease().await?;
        let slot = self.view_slots.wait_for_slot(caller, self.client.timeout()).await?;
        let create = async move {
            let _slot = slot;
            jovial_reconciler::create_resolved_views(&lease, &*workload, &specs, Some(&input_ids))
                .await
        };
        self.run_to_completion(caller, permit, create).await.map_err(translate_fenced)?;
        Ok(api::CreateViewResponse {})
    }

    pub async fn replace_view(
        &self,
        caller: &Caller,
        request: api::ReplaceViewRequest,
    ) -> Result<api::ReplaceViewResponse> {
        caller.authorize_collection(&request.name)?;
        caller.authorize_collections(&request.inputs)?;
        let _permit = self.take_name_memory(caller, &request.inputs)?;
        let api::ReplaceViewRequest { name, op, inputs, plan, issued_at } = request;
        let issued_at = issued_at.map(Timestamp);
        let (plan, workload) = self.select_plan(op, plan)?;
        let lease = self.get_lease().await?;
        let _slot = self.view_slots.wait_for_slot(caller, self.client.timeout()).await?;
        // Each step is one transaction, so the call may be cancelled.
        let begin = jovial_reconciler::begin_issued_replacement(
            &lease, &*workload, &name, &plan, &inputs, issued_at,
        );
        let view = begin.await.map_err(translate_fenced)?;
        let wait = jovial_reconciler::wait_for_replacement(&lease, &view);
        let result = tokio::time::timeout(REPLACEMENT_WAIT, wait).await.ok().transpose();
        Ok(api::ReplaceViewResponse { is_replaced: result.map_err(translate_fenced)?.is_some() })
    }

    pub async fn drop_view(
        &self,
        caller: &Caller,
        request: api::DropViewRequest,
    ) -> Result<api::DropViewResponse> {
        caller.authorize_collection(&request.name)?;
        let lease = self.get_lease().await?;
        let permit = self.take_name_memory(caller, std::slice::from_ref(&request.name))?;
        // The end of the call stops this, so a change that runs late drops no later view.
        let id = match self.client.resolve_current_collections(&[&request.name]).await {
            Err(error) if error.kind == ErrorKind::NotFound => None,
            Err(error) => return Err(error),
            Ok(views) => {
                self.check_issue_time(&views, request.issued_at).await?;
                Some(views[0].id())
            }
        };
        let slot = self.view_slots.wait_for_slot(caller, self.client.timeout()).await?;
        let remove = async move {
            let _slot = slot;
            jovial_reconciler::drop_resolved_view(&lease, &request.name, id).await
        };
        self.run_to_completion(caller, permit, remove).await.map_err(translate_fenced)?;
        Ok(api::DropViewResponse {})
    }

    pub async fn list_views(
        &self,
        caller: &Caller,
        request: api::ListViewsRequest,
    ) -> Result<api::ListViewsResponse> {
        let tenant = caller.authorize_listing(&request.tenant)?;
        let _permit = self.listings.take_units(caller, 1)?;
        let slots = if tenant.is_some() { &self.view_slots } else { &self.listing_slots };
        let _slot = slots.wait_for_slot(caller, self.client.timeout()).await?;
        self.connection_backlog.check_capacity(caller)?;
        let mut views = match tenant {
            Some(it) => jovial_reconciler::list_upstream_view_statuses(&self.client, it).await?,
            None => jovial_reconciler::list_view_statuses(&self.client).await?,
        };
        hide_foreign_causes(caller, &mut views);
        views.retain(|view| {
            let name = split_collection_name(&view.definition.output.name);
            name.is_ok_and(|(owner, _)| tenant.is_none_or(|tenant| owner == tenant))
        });
        // An empty name keeps the positions of the other inputs.
        let get_visible_name = |name: String| {
            let is_visible =
                caller.tenant().is_none() || caller.authorize_collection(&name).is_ok();
            if is_visible { name } else { String::new() }
        };
        let views = views.into_iter().map(
            |ViewStatus { definition: view, state, cause, current_replica_count, .. }| api::View {
                current_replica_count: narrow_count(current_replica_count),
                state: state.to_string(),
                cause,
                name: view.output.name,
                cluster: view.cluster,
                op: view.plan,
                inputs: view.inputs.into_iter().map(|it| get_visible_name(it.name)).collect(),
            },
        );
        Ok(api::ListViewsResponse { views: views.collect() })
    }

    pub async fn set_replica_count(
        &self,
        caller: &Caller,
        request: api::SetReplicaCountRequest,
    ) -> Result<api::SetReplicaCountResponse> {
        caller.authorize_compute_clusters()?;
        let (lease, count) = (self.get_lease().await?, request.replica_count as usize);
        let _slot = self.view_slots.wait_for_slot(caller, self.client.timeout()).await?;
        let issued_at = request.issued_at.map(Timestamp);
        let set =
            jovial_reconciler::set_issued_replica_count(&lease, &request.cluster, count, issued_at);
        set.await.map_err(translate_fenced)?;
        Ok(api::SetReplicaCountResponse {})
    }

    pub async fn list_clusters(
        &self,
        caller: &Caller,
        _request: api::ListClustersRequest,
    ) -> Result<api::ListClustersResponse> {
        caller.authorize_compute_clusters()?;
        let _permit = self.listings.take_units(caller, 1)?;
        let _slot = self.view_slots.wait_for_slot(caller, self.client.timeout()).await?;
        let clusters = jovial_reconciler::list_clusters(&self.client).await?;
        let clusters = clusters.into_iter().map(|cluster| api::Cluster {
            name: cluster.name,
            replica_count: narrow_count(cluster.replica_count),
            controller_count: narrow_count(cluster.controller_count),
            worker_count: narrow_count(cluster.worker_count),
            view_count: narrow_count(cluster.view_count),
            hydrating_view_count: narrow_count(cluster.hydrating_view_count),
            failed_view_count: narrow_count(cluster.failed_view_count),
            under_replicated_view_count: narrow_count(cluster.under_replicated_view_count),
        });
        Ok(api::ListClustersResponse { clusters: clusters.collect() })
    }
}

fn narrow_count(count: usize) -> u32 {
    count.try_into().unwrap_or(u32::MAX)
}

/// A cause can quote the name or the error of any collection upstream.
fn hide_foreign_causes(caller: &Caller, views: &mut [ViewStatus]) {
    let mut hidden_ids = HashSet::new();
    loop {
        let hidden_count = hidden_ids.len();
        for view in &mut *views {
            let replacement_inputs = view.replacement.iter().flat_map(|(it, _)| &it.inputs);
            if view.definition.inputs.iter().chain(replacement_inputs).any(|input| {
                hidden_ids.contains(&input.id) || caller.authorize_collection(&input.name).is_err()
            }) {
                hidden_ids.insert(view.definition.output.id);
                view.cause = None;
            }
        }
        if hidden_ids.len() == hidden_count {
            return;
        }
    }
}
