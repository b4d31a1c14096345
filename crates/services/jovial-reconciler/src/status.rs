//! What needs attention among the views.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_client::diagnosis::{QUERY_TIMEOUT, StatusReport, ViewReport, format_duration};
use jovial_client::{Client, Error, ErrorKind, OwnerKind, Result};

use crate::catalog::list_outlines;
use crate::view_state::{Observation, describe_replacement};
use crate::{ViewState, ViewStatus};

/// A view that is further behind the present needs attention.
const STALE_VIEW_LAG: Duration = Duration::from_secs(30);

/// Returns [`Client::report_status`], with the number of views and their problems added.
pub async fn report_status(client: &Client) -> Result<StatusReport> {
    let mut report = client.report_status().await?;
    let client = client.with_timeout(client.timeout().min(QUERY_TIMEOUT));
    let unavailable = |cause| Err(Error::new(ErrorKind::Unavailable, cause));
    let observe = async {
        let views = list_outlines(&client).await?;
        Ok((Observation::collect(&client, &views).await?, views))
    };
    let result = if report.available {
        let observe = tokio::time::timeout(2 * QUERY_TIMEOUT, observe);
        observe.await.unwrap_or_else(|_| unavailable("timed out"))
    } else {
        unavailable("a group is unavailable")
    };
    if let Some((observation, views)) = report.note_unknown("views", result) {
        if !views.is_empty() && observation.descriptions.is_empty() {
            report.unknown.push("the lags of views: a partition does not answer".into());
        }
        add_views(&mut report, &observation, &observation.compute_statuses(&views));
    }
    Ok(report)
}

fn add_views(report: &mut StatusReport, observation: &Observation, views: &[ViewStatus]) {
    report.view_count = Some(views.len());
    let mut views_by_cluster = BTreeMap::<&str, Vec<_>>::new();
    for view in views {
        views_by_cluster.entry(&view.definition.cluster).or_default().push(view);
    }
    report.add_problems(
        views_by_cluster
            .into_iter()
            .filter_map(|(cluster, views)| describe_cluster_problem(cluster, &views, observation)),
    );

    let has_failed = |view: &ViewStatus| matches!(view.state, ViewState::Failed { .. });
    let mut unhealthy =
        Vec::from_iter(views.iter().filter(|it| has_failed(it) || it.lag > Some(STALE_VIEW_LAG)));
    // Among the failed views, an input precedes its readers.
    unhealthy
        .sort_by_key(|it| (!has_failed(it), std::cmp::Reverse(it.lag), it.definition.created_at));
    report.unhealthy_views = unhealthy.iter().map(|view| view.to_report()).collect();
    let describe_view = |view: &&ViewStatus| {
        let (name, cause) =
            (&view.definition.output.name, view.cause.as_deref().unwrap_or_default());
        match view.lag {
            None => format!("failed view {name} has stopped, because {cause}"),
            Some(lag) => format!("view {name} is {} behind: {cause}", format_duration(lag)),
        }
    };
    let (failed, stale) = unhealthy.split_at(unhealthy.partition_point(|it| has_failed(it)));
    report.add_problems(failed.iter().map(describe_view));
    report.add_problems(views.iter().filter_map(|view| {
        let (_, state) = view.replacement.as_ref().filter(|it| it.1 != ViewState::Hydrating)?;
        Some(format!("view {}: {}", view.definition.output.name, describe_replacement(state)))
    }));

    let is_ahead = |view: &&ViewStatus| {
        let description = observation.descriptions.get(&view.definition.output.id);
        description.is_some_and(|it| it.upper > observation.present + STALE_VIEW_LAG)
    };
    report.add_problems(views.iter().filter(is_ahead).map(|view| {
        format!(
            "view {} is ahead of the present, so it would not follow a drop or a recovery of an \
             input. Drop it and create it again",
            view.definition.output.name
        )
    }));
    // A cluster without a worker has one entry for all its views.
    let has_worker =
        |it: &&&ViewStatus| observation.has_process(&it.definition.cluster, OwnerKind::Worker);
    report.add_problems(stale.iter().filter(has_worker).map(describe_view));
}

impl ViewStatus {
    /// Returns what commands and the console show of the view.
    pub fn to_report(&self) -> ViewReport {
        ViewReport {
            name: self.definition.output.name.clone(),
            cluster: self.definition.cluster.clone(),
            state: self.state.to_string(),
            lag_secs: self.lag.map(|lag| lag.as_secs_f64()),
            cause: self.cause.clone(),
        }
    }
}

fn describe_cluster_problem(
    cluster: &str,
    views: &[&ViewStatus],
    observation: &Observation,
) -> Option<String> {
    let name = &views[0].definition.output.name;
    let subject = match views.len() {
        1 => format!("view {name}"),
        view_count => format!("{view_count} views, such as {name}"),
    };
    let problem = match [OwnerKind::Controller, OwnerKind::Worker]
        .map(|kind| observation.has_process(cluster, kind))
    {
        [true, true] => return None,
        [true, false] => "no live worker, so no view advances",
        [false, true] => "no controller, so no view is assigned, or moved off a failed worker",
        [false, false] => {
            "no controller and no live worker, so no view advances. Start them, or correct the name"
        }
    };
    Some(format!("cluster {cluster}, with {subject}, has {problem}"))
}
