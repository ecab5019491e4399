//! Reads alarms from a node's log, which outlasts its processes and its disk.

use std::path::Path;

use anyhow::{Context, Result};

/// Returns the kind and the log line of each alarm in the log at `path`, in order.
pub fn read_alarms(path: &Path) -> Result<Vec<(String, String)>> {
    let bytes = std::fs::read(path).with_context(|| format!("read {}", path.display()))?;
    Ok(String::from_utf8_lossy(&bytes).lines().filter_map(parse_alarm).collect())
}

fn parse_alarm(line: &str) -> Option<(String, String)> {
    let (_, fields) = line.split_once(" ERROR ")?.1.split_once(": alarm ")?;
    let kind = fields.strip_prefix("kind=\"").and_then(|rest| rest.split('"').next());
    Some((kind.unwrap_or("unknown").to_owned(), line.to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_alarms_with_and_without_a_kind() {
        let parse_kind = |text| parse_alarm(&format!("2026-01-01T00:00:00Z {text}")).map(|a| a.0);
        let kinds = [
            r#"ERROR keymend_node::driver: alarm kind="operator_fork" alarm="change 1 forks""#,
            r#"ERROR keymend_node::driver: alarm alarm="change 1 forks""#,
            r#" INFO keymend_node::driver: node state changed state=Serving"#,
        ]
        .map(parse_kind);
        assert_eq!(kinds, [Some("operator_fork".into()), Some("unknown".into()), None]);
    }
}
