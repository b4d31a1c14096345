//! The timings of the `jovial` command. Each includes the start of its process.

use std::collections::BTreeMap;
use std::io::{BufWriter, Write};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;
use tempfile::NamedTempFile;

use super::{
    Caller, LARGE_COLLECTION, SMALL_TABLE, VIEW, VIEW_CALL_COUNT, VIEW_INPUT, generate_parts,
    list_bulk_names, name_large_rates, to_milliseconds,
};
use crate::Latency;

fn write_commit_lines(table: &str, line_count: usize) -> Result<NamedTempFile> {
    let mut file = NamedTempFile::new()?;
    for index in 0..line_count {
        let write = json!({"table": table, "key": index.to_string(), "value": "value"});
        writeln!(file, "{}", json!({"writes": [write]}))?;
    }
    Ok(file)
}

impl Caller<'_> {
    async fn time_command(
        &self,
        arguments: &[&str],
        input: Option<&NamedTempFile>,
    ) -> Result<Duration> {
        let mut command = tokio::process::Command::new(self.executable);
        command.args(["--json", "--timeout=60s", "--store", &self.store_addresses]).args(arguments);
        command.args(input.map(NamedTempFile::path)).stdout(Stdio::null());
        let started_at = Instant::now();
        let status = command.status().await?;
        ensure!(status.success(), "jovial {} ended with {status}", arguments[0]);
        Ok(started_at.elapsed())
    }

    pub(super) async fn time_small_commands(&self) -> Result<BTreeMap<String, f64>> {
        let (line, mut samples) = (write_commit_lines(VIEW_INPUT, 1)?, [const { Vec::new() }; 3]);
        for _ in 0..VIEW_CALL_COUNT {
            samples[0].push(Some(self.time_command(&["commit"], Some(&line)).await?));
            samples[1].push(Some(self.time_command(&["read", VIEW], None).await?));
            samples[2].push(Some(self.time_command(&["read", VIEW_INPUT], None).await?));
        }
        let names = ["small_commit_ms", "view_read_ms", "small_read_ms"].map(String::from);
        let medians = samples.map(|samples| Latency::from_iter(samples).p50);
        let mut timings: BTreeMap<_, _> = names.into_iter().zip(medians).collect();

        let (lines, tables) =
            (write_commit_lines(SMALL_TABLE, self.options.small_calls)?, list_bulk_names());
        let create: Vec<_> =
            ["collection", "create"].into_iter().chain(tables.iter().map(|it| &**it)).collect();
        for (name, arguments, input) in [
            ("all_lines_ms", &["commit"][..], Some(&lines)),
            ("all_lines_concurrently_ms", &["commit", "--concurrency=64"], Some(&lines)),
            ("bulk_create_ms", &create, None),
        ] {
            timings
                .insert(name.into(), to_milliseconds(self.time_command(arguments, input).await?));
        }
        Ok(timings)
    }

    pub(super) async fn time_large_commands(&self) -> Result<BTreeMap<String, f64>> {
        let line = self.write_large_line()?;
        let write = self.time_command(&["commit"], Some(&line)).await?;
        let read = self.time_command(&["read", LARGE_COLLECTION], None).await?;
        let timestamp = self.lease.client().get_timestamp().await?.to_string();
        let listen = ["listen", LARGE_COLLECTION, "--at", &timestamp, "--until", &timestamp];
        let durations = [write, read, self.time_command(&listen, None).await?];
        Ok(name_large_rates(durations.map(|it| self.options.large_mib as f64 / it.as_secs_f64())))
    }

    fn write_large_line(&self) -> Result<NamedTempFile> {
        let mut writer = BufWriter::new(NamedTempFile::new()?);
        let writes = generate_parts(self.options).flat_map(|it| it.part.unwrap_or_default().writes);
        for (index, write) in writes.enumerate() {
            writer.write_all(if index == 0 { br#"{"writes":["# } else { b"," })?;
            serde_json::to_writer(&mut writer, &jovial_api::Write { diff: Some(1), ..write })?;
        }
        writer.write_all(b"]}\n")?;
        Ok(writer.into_inner()?)
    }
}
