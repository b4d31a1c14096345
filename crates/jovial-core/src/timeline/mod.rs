//! The leaderless timeline.

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum TimelineMessage {}
