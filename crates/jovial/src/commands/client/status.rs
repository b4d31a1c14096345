//! The `status` command.

use clap::Args;
use jovial_client::diagnosis::{Availability, StatusReport, format_duration, join_values};
use jovial_client::{Client, Error, ErrorKind};

use super::hold::{HOLD_HEADER, format_hold};
use super::{format_bytes, format_optional};
use crate::output::{Output, escape_control_characters, format_table};

#[derive(Debug, Args)]
pub struct StatusArguments {
    /// Also list every group and every role; JSON always has them
    #[arg(long)]
    details: bool,
    /// Exit with an error unless every group is available
    #[arg(long)]
    check: bool,
}

impl StatusArguments {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let report = jovial_services::report_status(client).await?;
        let mut sections = vec![format_health(&report)];
        sections.extend(format_list("Needs attention", &report.attention));
        sections.extend(format_list("Cannot be determined", &report.unknown));
        sections.push(format_nodes(&report));
        sections.extend(format_totals(&report));
        if self.details {
            sections.extend(format_details(&report));
        }
        output.print(&report, sections.join("\n\n"))?;
        if self.check && !report.available {
            return Err(Error::new(ErrorKind::Unavailable, report.attention.join("; ")).into());
        }
        Ok(())
    }
}

fn format_health(report: &StatusReport) -> String {
    let Some(failure_count) = report.failures_survivable else {
        let groups = report.groups.iter();
        let down_count = groups.filter(|group| group.failures_survivable.is_none()).count();
        return format!(
            "UNAVAILABLE: {down_count} of {} groups serve no requests.",
            report.groups.len()
        );
    };
    let health = if report.health == Availability::Healthy { "Healthy" } else { "Degraded" };
    let noun = if failure_count == 1 { "failure" } else { "failures" };
    let summary =
        format!("the store is available, and can survive {failure_count} more node {noun}.");
    let views = match &report.unhealthy_views[..] {
        [] => return format!("{health}: {summary}"),
        [_] => "1 view has failed or is stale".into(),
        views => format!("{} views have failed or are stale", views.len()),
    };
    let health = if report.health == Availability::Healthy { "Needs attention" } else { health };
    format!("{health}: {summary} {views}: see jovial view list.")
}

fn format_list(title: &str, items: &[String]) -> Option<String> {
    let lines: String =
        items.iter().map(|item| format!("\n  - {}", escape_control_characters(item))).collect();
    (!items.is_empty()).then(|| format!("{title}:{lines}"))
}

fn format_nodes(report: &StatusReport) -> String {
    let header = [
        "NODE",
        "ADDRESS",
        "ZONE",
        "STATE",
        "VERSION",
        "LEADS",
        "UPTIME",
        "MEMORY",
        "DISK USED",
        "DISK FREE",
    ];
    let rows = report.nodes.iter().map(|node| {
        let if_known =
            |figure: String| format_optional((!node.version.is_empty()).then_some(figure));
        [
            node.id.to_string(),
            node.address.clone(),
            format_optional((!node.zone.is_empty()).then_some(&node.zone)),
            node.state.into(),
            if_known(node.version.clone()),
            if_known(format!("{} of {}", node.leader_count, node.replica_count)),
            if_known(format_duration(std::time::Duration::from_secs(node.uptime.as_secs()))),
            if_known(format_bytes(node.rss_bytes)),
            if_known(format_bytes(node.disk_used_bytes)),
            if_known(format_bytes(node.disk_available_bytes)),
        ]
    });
    format_table(header, rows)
}

fn format_totals(report: &StatusReport) -> Option<String> {
    let mut lines = Vec::new();
    if let (Some(collections), Some(tenants)) = (report.collection_count, report.tenant_count) {
        lines.push(format!("Collections: {collections}"));
        lines.push(format!("Tenants:     {tenants}"));
    }
    lines.extend(report.view_count.map(|count| format!("Views:       {count}")));
    for (version, counts) in &report.process_versions {
        let counts = join_values(counts.iter().map(|(kind, count)| format!("{kind} {count}")));
        lines
            .push(escape_control_characters(&format!("Processes:   {counts} (version {version})")));
    }
    lines.extend(report.hold_count.map(|count| format!("Holds:       {count}")));
    let lowest_hold = report.lowest_holds.first();
    lines
        .extend(lowest_hold.map(|hold| escape_control_characters(&format!("Lowest hold: {hold}"))));
    (!lines.is_empty()).then(|| lines.join("\n"))
}

fn format_details(report: &StatusReport) -> Vec<String> {
    let groups = report.groups.iter().map(|group| {
        [
            group.name.clone(),
            format_optional(group.leader),
            group.term.to_string(),
            join_values(&group.voters),
            join_values(&group.healthy_voters),
            format_optional(group.failures_survivable),
        ]
    });
    let mut tables =
        vec![format_table(["GROUP", "LEADER", "TERM", "VOTERS", "HEALTHY", "CAN LOSE"], groups)];
    if !report.roles.is_empty() {
        let roles = report
            .roles
            .iter()
            .map(|role| [role.role.clone(), role.epoch.to_string(), role.leader.to_string()]);
        tables.push(format_table(["ROLE", "EPOCH", "LEADER"], roles));
    }
    if !report.lowest_holds.is_empty() {
        tables.push(format_table(HOLD_HEADER, report.lowest_holds.iter().map(format_hold)));
    }
    tables
}
