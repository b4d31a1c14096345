//! One module for each property. Each reports only what no correct store could have answered.

mod contents;
mod frontiers;
mod holds;
mod leases;
mod linearizability;
mod names;
mod preconditions;
mod release;
mod streams;
mod subset_sum;
mod timeline;
mod uppers;
mod writes;

use rayon::prelude::*;

use crate::history::HistoryError;
use crate::operations::Operations;
use crate::report::{Findings, Report};

pub fn check_operations(operations: &Operations) -> Result<Report, HistoryError> {
    let findings = Findings::default();
    let leases = leases::Leases::check(operations, &findings);
    let names = names::Names::check(operations, &findings);
    let ((timeline, sinces), uppers) = rayon::join(
        || {
            let timeline = timeline::Timeline::check(operations, &leases, &findings);
            let sinces = holds::Sinces::check(operations, &names, &timeline, &findings);
            (timeline, sinces)
        },
        || uppers::Uppers::check(operations, &findings),
    );
    let check_writes = || {
        writes::check_writes(operations, &names, &leases, &timeline, &uppers, &findings);
        release::check_release(operations, &findings);
        linearizability::check_linearizability(operations, &findings);
    };
    let check_streams = || {
        operations.processes.par_iter().try_for_each(|process| {
            frontiers::check_frontiers(process, &timeline, &uppers, &findings)?;
            holds::check_holds(process, &leases, &sinces, &findings)
        })
    };
    rayon::join(check_writes, check_streams).1?;
    Ok(findings.into_report(operations.count_operations()))
}
