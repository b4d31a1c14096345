//! What needs attention among the views.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_client::diagnosis::{QUERY_TIMEOUT, StatusReport, format_duration};
use jovial_client::{Client, Error, ErrorKind, Member, OwnerKind, Result, Timestamp};

use crate::{ViewDefinition, list_views};

/// A view that is further behind the present needs attention.
const STALE_VIEW_LAG: Duration = Duration::from_secs(30);

/// Returns [`Client::report_status`], with the number of views and their problems added.
pub async fn report_status(client: &Client) -> Result<StatusReport> {
    let mut report = client.report_status().await?;
    let client = client.with_timeout(client.timeout().min(QUERY_TIMEOUT));
    let unavailable = |cause| Err(Error::new(ErrorKind::Unavailable, cause));
    let result = if report.available {
        let inspect = tokio::time::timeout(2 * QUERY_TIMEOUT, inspect_views(&client));
        inspect.await.unwrap_or_else(|_| unavailable("timed out"))
    } else {
        unavailable("a group is unavailable")
    };
    if let Some(Findings { view_count, cluster_problems, view_problems }) =
        report.note_unknown("views", result)
    {
        report.view_count = Some(view_count);
        report.add_problems(cluster_problems.into_iter());
        report.add_problems(view_problems.into_iter());
    }
    Ok(report)
}

#[derive(Default)]
struct Findings {
    view_count: usize,
    cluster_problems: Vec<String>,
    /// Only for clusters without a problem of their own, the most serious first.
    view_problems: Vec<String>,
}

async fn inspect_views(client: &Client) -> Result<Findings> {
    let views = list_views(client).await?;
    let mut findings = Findings { view_count: views.len(), ..Findings::default() };
    if views.is_empty() {
        return Ok(findings);
    }
    let members = client.watch_membership(None).next_membership().await?.members;
    let mut views_by_cluster = BTreeMap::<&str, Vec<_>>::new();
    for view in &views {
        views_by_cluster.entry(&view.cluster).or_default().push(view);
    }
    let mut served_views = Vec::new();
    for (cluster, views) in views_by_cluster {
        match describe_cluster_problem(cluster, &views, &members) {
            Some(problem) => findings.cluster_problems.push(problem),
            None => served_views.extend(views),
        }
    }
    findings.view_problems = list_view_problems(client, &served_views).await?;
    Ok(findings)
}

fn describe_cluster_problem(
    cluster: &str,
    views: &[&ViewDefinition],
    members: &[Member],
) -> Option<String> {
    let has_member = |kind| {
        members.iter().any(|member| {
            !member.is_leaving && member.kind == kind && member.cluster.as_deref() == Some(cluster)
        })
    };
    let subject = match views {
        [view] => format!("view {}", view.output.name),
        _ => format!("{} views, such as {}", views.len(), views[0].output.name),
    };
    let problem = match (has_member(OwnerKind::Controller), has_member(OwnerKind::Worker)) {
        (true, true) => return None,
        (true, false) => "no live worker, so no view advances",
        (false, true) => "no controller, so no view is assigned, or moved off a failed worker",
        (false, false) => {
            "no controller and no live worker, so no view advances. Start them, or correct the name"
        }
    };
    Some(format!("cluster {cluster}, with {subject}, has {problem}"))
}

async fn list_view_problems(client: &Client, views: &[&ViewDefinition]) -> Result<Vec<String>> {
    let collections = client.list_collections(None).await?;
    let by_id: BTreeMap<_, _> = collections.iter().map(|entry| (entry.id(), entry)).collect();
    let (mut problems, mut intact_views, mut outputs) = (Vec::new(), Vec::new(), Vec::new());
    for view in views {
        if let Some(dropped) = view.iter_collections().find(|it| !by_id.contains_key(&it.id)) {
            let (name, dropped) = (&view.output.name, &dropped.name);
            problems.push(format!("view {name} has stopped, because {dropped} was dropped"));
        } else {
            intact_views.push(view);
            outputs.push(by_id[&view.output.id].clone());
        }
    }
    let (present, descriptions) =
        tokio::try_join!(client.get_timestamp(), client.describe_collections(&outputs))?;
    for (view, description) in intact_views.iter().zip(&descriptions) {
        if description.upper > present + STALE_VIEW_LAG {
            problems.push(format!(
                "view {} is ahead of the present, so it would not follow a drop or a recovery of an \
                 input. Drop it and create it again",
                view.output.name
            ));
        }
    }
    let get_lag = |view: &ViewDefinition, upper: Timestamp| {
        present.duration_since(upper.max(view.created_at))
    };
    let lags = intact_views.iter().zip(descriptions);
    let mut lags: Vec<_> =
        lags.map(|(view, it)| (get_lag(view, it.upper), &view.output.name)).collect();
    lags.retain(|(lag, _)| *lag > STALE_VIEW_LAG);
    lags.sort();
    problems.extend(lags.into_iter().rev().map(|(lag, name)| {
        format!("view {name} is {} behind: see jovial explain {name}", format_duration(lag))
    }));
    Ok(problems)
}
