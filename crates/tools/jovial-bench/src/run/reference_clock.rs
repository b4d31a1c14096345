//! Relates this machine's monotonic clock to the uptime of the first store node.
//!
//! The node reads its clock between a request's send and its reply, so the offset's error is at
//! most half the round trip. A second measurement after the run shows the drift.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use jovial_check::history::get_monotonic_micros;
use jovial_net::{Hello, Purpose};
use jovial_proto::admin::{AdminRequest, AdminResponse};
use jovial_proto::{Request, RequestFrame, Response, ResponseFrame};

use super::store::Store;
use crate::clock::{Clock, Micros};
use crate::workload::Workload;

const EXCHANGE_COUNT: u64 = 100;
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(30);
/// The drift that the histories' error bound allows for, in microseconds per second.
const MAX_DRIFT_PPM: f64 = 100.0;
/// An estimate of the time from the end of the load to the end of the audit.
const FINISH_SECS: f64 = 30.0;
/// Added to the node's uptime, so that no time of the run is negative.
const EPOCH_MICROS: i64 = 1 << 32;

pub struct ReferenceClock {
    /// The offset, with half the round trip as its error.
    initial: Clock,
    pid: u32,
    drift_allowance: Micros,
}

impl ReferenceClock {
    pub async fn measure(
        store: &Store,
        workload: &Workload,
        start_at: Option<SystemTime>,
    ) -> Result<Self> {
        let (initial, pid) =
            measure_offset(store).await.context("cannot measure the clock offset")?;
        let wait = start_at
            .and_then(|time| time.duration_since(SystemTime::now()).ok())
            .unwrap_or_default();
        let total_secs =
            wait.as_secs_f64() + workload.warmup_secs + workload.duration_secs + FINISH_SECS;
        Ok(Self { initial, pid, drift_allowance: (total_secs * MAX_DRIFT_PPM) as Micros })
    }

    /// Returns the clock of this part's processes, whose error bound allows for drift.
    pub fn get_clock(&self) -> Clock {
        Clock { error_micros: self.initial.error_micros + self.drift_allowance, ..self.initial }
    }

    /// Returns the bound on the error over the whole run. If the node has restarted or does not
    /// answer, the drift is unknown, and the bound has the allowance instead.
    pub async fn measure_error(&self, store: &Store) -> Micros {
        let assumed_error = self.get_clock().error_micros;
        let Ok((last, _)) = measure_offset(store).await.and_then(|(clock, pid)| {
            if pid == self.pid { Ok((clock, pid)) } else { bail!("the node has restarted") }
        }) else {
            return assumed_error;
        };
        let drift = last.offset_micros.abs_diff(self.initial.offset_micros);
        if drift.saturating_sub(last.error_micros) > assumed_error {
            eprintln!(
                "warning: the clock drifted by {drift} microseconds, more than the {assumed_error} \
                 that the histories allow for, so the checker may report false violations"
            );
        }
        self.initial.error_micros.max(drift + last.error_micros)
    }
}

/// Returns the offset of the exchange with the shortest round trip, and the node's pid.
async fn measure_offset(store: &Store) -> Result<(Clock, u32)> {
    let address = store.admin.address_map.translate(&store.addresses[0]);
    let measure = async {
        let hello = Hello { purpose: Purpose::Client, cluster_id: None };
        let (connection, _) = jovial_net::connect(address, &store.admin.security, &hello).await?;
        let (mut reader, sender) = connection.split(usize::MAX);
        let mut samples = Vec::new();
        for id in 1..=EXCHANGE_COUNT {
            let send_time = get_monotonic_micros();
            sender.send(&RequestFrame::new(id, Request::Admin(AdminRequest::GetNodeStatus)))?;
            let response = reader.receive::<ResponseFrame>().await?.result;
            let error_micros = (get_monotonic_micros() - send_time).div_ceil(2);
            let Ok(Response::Admin(AdminResponse::NodeStatus(status))) = response else {
                bail!("unexpected response from {address}: {response:?}");
            };
            let reference_time = EPOCH_MICROS + status.uptime.as_micros() as i64;
            let offset_micros = reference_time - (send_time + error_micros).cast_signed();
            samples.push((Clock { offset_micros, error_micros }, status.pid));
        }
        samples.into_iter().min_by_key(|(clock, _)| clock.error_micros).context("no exchange")
    };
    tokio::time::timeout(MEASUREMENT_TIMEOUT, measure).await?
}
