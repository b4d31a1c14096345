//! The errors that new rows get while the storage engine cannot take them.

use std::time::Duration;

use jovial_storage::WritePressure;
use jovial_types::Error;

const FLUSH_RETRY_AFTER: Duration = Duration::from_millis(100);
const SPACE_RETRY_AFTER: Duration = Duration::from_secs(5);

/// Returns the refusal that new rows get under `pressure`.
pub fn describe_pressure(pressure: WritePressure) -> Error {
    match pressure {
        WritePressure::FlushBacklog => {
            Error::overloaded("writes are faster than the disk", FLUSH_RETRY_AFTER)
        }
        WritePressure::DiskNearlyFull => {
            Error::overloaded("the disk is nearly full", SPACE_RETRY_AFTER)
        }
    }
}
