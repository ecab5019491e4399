//! Reads alarms from a node's log, which outlasts its processes and its disk.

use std::path::Path;

use anyhow::{Context, Result};
use keymend_protocol::NodeId;

use crate::events::LoggedAlarm;

/// Returns the alarms in the log of `node` at `path`.
pub fn read_alarms(path: &Path, node: NodeId) -> Result<Vec<LoggedAlarm>> {
    let bytes = std::fs::read(path).with_context(|| format!("read {}", path.display()))?;
    let text = String::from_utf8_lossy(&bytes);
    let lines = text.lines().filter(|line| line.contains(" ERROR ") && line.contains(": alarm "));
    Ok(lines.map(|line| LoggedAlarm { node, line: line.to_owned() }).collect())
}
