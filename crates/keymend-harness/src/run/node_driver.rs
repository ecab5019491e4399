//! Executes the faults of one node.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use keymend_protocol::NodeId;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};

use super::context::{DirectoryCopy, Suspension};
use super::monitor::{Monitor, RecoveryProgress};
use super::power_loss::DurableStates;
use super::write_limit::WriteLimit;
use super::{RunContext, disk};
use crate::events::{EventKind, ImageIndex};
use crate::scenario::{Action, Fault};

/// The process and the disk of one node.
pub struct NodeDriver {
    context: Arc<RunContext>,
    node: NodeId,
    has_trigger: bool,
    /// The fraction of the first recovery at which the writes stop for a kill.
    kill_fraction: Option<f64>,
    /// Counts the replacements of the node.
    incarnation: usize,
    /// The incarnation whose data directory is in place, if any.
    disk_incarnation: Option<usize>,
    snapshot: Option<(usize, PathBuf)>,
    /// Exists from the first change of the disk.
    recovery: Option<Arc<RecoveryProgress>>,
    monitor: JoinSet<()>,
    /// Tells the monitor when its process was killed.
    killed_ms: watch::Sender<Option<f64>>,
}

impl NodeDriver {
    /// `has_trigger` tells whether a fault waits for this node's recovery.
    pub fn new(
        context: Arc<RunContext>,
        node: NodeId,
        has_trigger: bool,
        kill_fraction: Option<f64>,
    ) -> Self {
        Self {
            context,
            node,
            has_trigger,
            kill_fraction,
            incarnation: 0,
            disk_incarnation: Some(0),
            snapshot: None,
            recovery: None,
            monitor: JoinSet::new(),
            killed_ms: watch::Sender::default(),
        }
    }

    /// Applies `fault` to this node.
    pub async fn execute_fault(&mut self, fault: &Fault) -> Result<()> {
        let (context, node) = (self.context.clone(), self.node);
        context.record_fault(node, fault);
        match fault.action {
            Action::Kill => self.kill_process().await,
            Action::PowerLoss => self.cut_power().await,
            Action::Destroy => self.destroy_disk().await,
            Action::Replace => self.replace_node().await,
            Action::Restart => self.restart_process().await,
            Action::Pause | Action::Resume => self.set_paused(fault.action == Action::Pause),
            Action::SnapshotDisk => self.take_snapshot().await,
            Action::RestoreDisk => {
                let (incarnation, source) =
                    self.snapshot.clone().context("no snapshot has been taken yet")?;
                self.change_disk(incarnation, move |path| disk::replace_directory(&source, &path))
                    .await
            }
            Action::CorruptDisk => {
                let incarnation =
                    self.disk_incarnation.context("the node has no data directory")?;
                let seed =
                    context.seed ^ u64::from(node.0) << 32 ^ context.list_copies().len() as u64;
                self.change_disk(incarnation, move |path| disk::corrupt_shares(&path, seed)).await
            }
            action => bail!("{action} is not an action on one node"),
        }
    }

    async fn kill_process(&mut self) -> Result<()> {
        let was_stopped = self.context.get_condition(self.node).is_stopped;
        let killed_ms = self.send_sigkill().await?;
        if !was_stopped {
            self.record_kill(killed_ms).await?;
        }
        Ok(())
    }

    /// The page cache of a node that was killed earlier is lost too.
    async fn cut_power(&mut self) -> Result<()> {
        let killed_ms = self.send_sigkill().await?;
        self.context.runtime_directories.clear_directory(self.node)?;
        if self.disk_incarnation.is_some() {
            self.update_durable_state(DurableStates::discard_unsynced_writes).await?;
            self.record_kill(killed_ms).await?;
        }
        Ok(())
    }

    /// Returns the time of the kill, once the monitor has recorded the last reports of the process.
    async fn send_sigkill(&mut self) -> Result<f64> {
        let (context, node) = (&self.context, self.node);
        context.report_exit(node);
        let killed_ms = context.clock.read_ms();
        context.update_condition(node, |condition| {
            (condition.is_stopped, condition.is_paused) = (true, false)
        });
        self.killed_ms.send_replace(Some(killed_ms));
        context.cluster.kill_node(node).await?;
        // This fails to signal the killed process, and lets the next one run.
        drop(context.set_suspended(node, Suspension::Pause, false));
        std::mem::take(&mut self.monitor).join_all().await;
        Ok(killed_ms)
    }

    async fn record_kill(&self, killed_ms: f64) -> Result<()> {
        let image = self.copy_image().await?;
        self.context.record_event_at(self.node, killed_ms, EventKind::Killed(image));
        Ok(())
    }

    async fn update_durable_state(
        &self,
        update: fn(&DurableStates, NodeId, &Path) -> Result<()>,
    ) -> Result<()> {
        let (context, node) = (self.context.clone(), self.node);
        let path = context.cluster.get_node_files(node)?.get_data_directory();
        spawn_blocking(move || update(&context.durable_states, node, &path)).await?
    }

    async fn destroy_disk(&mut self) -> Result<()> {
        self.kill_process().await?;
        self.context.runtime_directories.clear_directory(self.node)?;
        if self.disk_incarnation.take().is_some() {
            self.begin_recovery(None);
            self.context.cluster.destroy_node(self.node).await?;
            self.update_durable_state(DurableStates::reset_state).await?;
        }
        Ok(())
    }

    async fn replace_node(&mut self) -> Result<()> {
        self.destroy_disk().await?;
        self.context.record_event(self.node, EventKind::Started);
        // T8: with 2 more nodes, a key can have fewer than 3 shares on live nodes.
        let accepts_key_loss = self.context.count_other_impaired_nodes(self.node) >= 2;
        let write_limit = self.limit_writes()?;
        self.context.cluster.replace_node_with(self.node, accepts_key_loss).await?;
        self.context.update_client();
        self.incarnation += 1;
        self.disk_incarnation = Some(self.incarnation);
        self.start_monitor(write_limit);
        self.context.pin_node(self.node)
    }

    fn limit_writes(&mut self) -> Result<Option<(WriteLimit, f64)>> {
        let Some(fraction) = self.kill_fraction.take() else { return Ok(None) };
        let share_count = self.context.initial_share_counts.get(&self.node).copied().unwrap_or(0);
        let state = self.context.durable_states.get_state_path(self.node)?;
        Ok(Some((WriteLimit::new(state, (share_count as f64 * fraction) as usize)?, fraction)))
    }

    async fn restart_process(&mut self) -> Result<()> {
        self.kill_process().await?;
        // A fenced incarnation must exit, so the node stays down.
        let is_fenced =
            self.disk_incarnation.context("the node has no data directory")? < self.incarnation;
        if !is_fenced {
            self.context.record_event(self.node, EventKind::Started);
        }
        self.context.cluster.restart_node(self.node).await?;
        if !is_fenced {
            self.start_monitor(None);
        }
        self.context.pin_node(self.node)
    }

    fn start_monitor(&mut self, write_limit: Option<(WriteLimit, f64)>) {
        self.context.update_condition(self.node, |condition| condition.is_stopped = false);
        self.killed_ms.send_replace(None);
        let (recovery, killed_ms) = (self.recovery.clone(), self.killed_ms.subscribe());
        let monitor =
            Monitor::new(self.context.clone(), self.node, recovery, killed_ms, write_limit);
        self.monitor.spawn(monitor.watch_process());
    }

    fn set_paused(&self, is_paused: bool) -> Result<()> {
        let (context, node) = (&self.context, self.node);
        let condition = context.get_condition(node);
        if condition.is_stopped || condition.is_paused == is_paused {
            return Ok(());
        }
        context.record_event(node, if is_paused { EventKind::Paused } else { EventKind::Resumed });
        context.update_condition(node, |condition| condition.is_paused = is_paused);
        context.set_suspended(node, Suspension::Pause, is_paused)
    }

    /// Stops a running process during the copy, so that the copy is what a crash would leave.
    async fn take_snapshot(&mut self) -> Result<()> {
        let (context, node) = (self.context.clone(), self.node);
        let incarnation = self.disk_incarnation.context("the node has no data directory")?;
        let started_ms = context.clock.read_ms();
        let pid = context.cluster.get_pid(node).filter(|_| !context.get_condition(node).is_paused);
        if let Some(pid) = pid {
            context.set_suspended(node, Suspension::Snapshot, true)?;
            while !disk::is_process_stopped(pid)? {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
        let image = self.copy_image().await;
        if pid.is_some() {
            context.set_suspended(node, Suspension::Snapshot, false)?;
            context.record_event_at(
                node,
                started_ms,
                EventKind::Copied { until_ms: context.clock.read_ms() },
            );
        }
        self.snapshot = Some((incarnation, context.list_copies().swap_remove(image?).path));
        Ok(())
    }

    async fn change_disk(
        &mut self,
        incarnation: usize,
        change: impl FnOnce(PathBuf) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        ensure!(self.context.get_condition(self.node).is_stopped, "the node is running");
        self.kill_process().await?;
        let path = self.context.cluster.get_node_files(self.node)?.get_data_directory();
        spawn_blocking(move || change(path)).await??;
        self.update_durable_state(DurableStates::reset_state).await?;
        self.disk_incarnation = Some(incarnation);
        let image = self.copy_image().await?;
        self.begin_recovery(Some(image));
        Ok(())
    }

    fn begin_recovery(&mut self, image: Option<ImageIndex>) {
        self.context.record_event(self.node, EventKind::DiskChanged(image));
        let is_first = !self.context.progress.borrow().contains_key(&self.node);
        let share_count =
            self.context.initial_share_counts.get(&self.node).copied().filter(|_| image.is_none());
        self.recovery = Some(Arc::new(RecoveryProgress::new(
            share_count.unwrap_or(0),
            is_first && self.has_trigger,
        )));
    }

    async fn copy_image(&self) -> Result<ImageIndex> {
        let (context, node) = (self.context.clone(), self.node);
        let copy_directory = move || {
            let path = tempfile::Builder::new()
                .prefix(&format!("node-{node}-"))
                .tempdir_in(&context.image_directory)?
                .keep();
            disk::replace_directory(
                &context.cluster.get_node_files(node)?.get_data_directory(),
                &path,
            )?;
            Ok(context.record_copy(DirectoryCopy { node, taken_ms: context.clock.read_ms(), path }))
        };
        spawn_blocking(copy_directory).await?
    }
}
