//! The text that a run prints.

use std::fmt::{self, Display, Formatter};

use super::{ItemSummary, Report};

/// The violations of each rule that the summary shows.
const SHOWN_VIOLATION_COUNT: usize = 3;

impl ItemSummary {
    /// Writes a table with one row for each summary that has items.
    fn write_table(formatter: &mut Formatter<'_>, rows: &[(String, &Self)]) -> fmt::Result {
        writeln!(
            formatter,
            "{:<24}{:>10}{:>8}{:>9}{:>7}{:>9}{:>9}{:>9}{:>9}",
            "", "items", "failed", "excused", "late", "p50 ms", "p99 ms", "p99.9 ms", "max ms"
        )?;
        for (name, row) in rows.iter().filter(|(_, row)| row.requested > 0) {
            let Self {
                requested,
                failed_with_quorum,
                failed_without_quorum,
                over_deadline,
                latency_ms,
                ..
            } = row;
            write!(
                formatter,
                "{name:<24}{requested:>10}{failed_with_quorum:>8}{failed_without_quorum:>9}{over_deadline:>7}"
            )?;
            writeln!(
                formatter,
                "{:>9.1}{:>9.1}{:>9.1}{:>9.1}",
                latency_ms.p50, latency_ms.p99, latency_ms.p999, latency_ms.max
            )?;
        }
        Ok(())
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let mut rows = vec![("sign".to_owned(), &self.sign)];
        if self.sign_best_effort.requested > 0 {
            rows.push(("  guaranteed".into(), &self.sign_guaranteed));
            rows.push(("  best effort".into(), &self.sign_best_effort));
        }
        if self.sign_outside_recovery.requested < self.sign.requested {
            rows.push(("  outside recovery".into(), &self.sign_outside_recovery));
            rows.push(("  from loss to rebuilt".into(), &self.sign_during_recovery));
            rows.push(("  during rebuild".into(), &self.sign_during_rebuild));
        }
        if self.sign_by_scheme.len() > 1 {
            rows.extend(
                self.sign_by_scheme.iter().map(|(scheme, row)| (format!("  {scheme}"), row)),
            );
        }
        rows.extend(
            [
                ("get_key", &self.get_key),
                ("create_key", &self.create_key),
                ("refresh_key", &self.refresh_key),
            ]
            .map(|(name, row)| (name.into(), row)),
        );
        ItemSummary::write_table(formatter, &rows)?;
        if self.best_effort_rate > 0.0 {
            writeln!(formatter, "best effort: {:.0} items/s succeeded", self.best_effort_rate)?;
        }
        for recovery in &self.recoveries {
            let ready = recovery
                .ready_s
                .map_or("never ready".into(), |ready_s| format!("ready in {ready_s:.3} s"));
            writeln!(
                formatter,
                "node {}: {} shares in {:.3} s{}, {ready}, {} wrong, at most {} blocked",
                recovery.node,
                recovery.share_count,
                recovery.recovery_s,
                if recovery.is_complete { "" } else { " (incomplete)" },
                recovery.wrong_share_count,
                recovery.peak_blocked_key_count
            )?;
        }
        let measured = &self.measurements;
        writeln!(
            formatter,
            "nodes: {:.1} s CPU, {:.0} us per signature, peak RSS {:.1} MB, {} alarms, {} lost keys",
            measured.node_cpu_s,
            measured.node_cpu_s * 1e6 / self.sign.succeeded.max(1) as f64,
            measured.node_peak_rss_bytes as f64 / 1e6,
            measured.alarm_count,
            self.lost_key_count
        )?;
        let [bytes, segments, attempts] =
            [measured.peer_bytes, measured.peer_segment_count, Some(measured.attempt_count)].map(
                |total| {
                    total.map_or(f64::NAN, |total| total as f64) / self.sign.succeeded.max(1) as f64
                },
            );
        writeln!(
            formatter,
            "per signature: {bytes:.0} peer bytes in {segments:.1} segments, {attempts:.2} attempts"
        )?;
        if measured.harness_cpu_s > 0.0 {
            writeln!(
                formatter,
                "harness: {:.1} s CPU; other programs: {:.1} s CPU; steal time: {:.1} s",
                measured.harness_cpu_s, measured.other_cpu_s, measured.steal_s
            )?;
        }
        if self.scan.planted_count > 0 {
            writeln!(formatter, "{}", self.scan)?;
        }
        for rule in self.violation_counts.keys() {
            let messages =
                self.violations.iter().filter(|message| message.starts_with(&rule.to_string()));
            messages
                .take(SHOWN_VIOLATION_COUNT)
                .try_for_each(|message| writeln!(formatter, "{message}"))?;
        }
        write!(formatter, "{}", if self.passed { "PASSED" } else { "FAILED" })
    }
}
