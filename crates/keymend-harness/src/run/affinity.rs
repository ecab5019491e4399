//! Confines each node to `cores_per_node` cores.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, ensure};
use keymend_protocol::NodeId;
use procfs::process::Process;
use rustix::io::Errno;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The cores of each node. Without `cores_per_node`, it is empty.
#[derive(Default)]
pub struct CoreAssignment(BTreeMap<NodeId, Vec<usize>>);

/// Returns the cores that this process may use, which must number at least `cores_per_node`.
pub fn list_available_cores(cores_per_node: usize) -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect();
    ensure!(
        cores_per_node <= cores.len(),
        "cluster.cores_per_node is {cores_per_node}, but only {} cores are available",
        cores.len()
    );
    Ok(cores)
}

impl CoreAssignment {
    /// Gives each node the `cores_per_node` least loaded of `cores`, from the highest of the positive
    /// `node_loads` down. Nodes share a core only if `cores` are too few, and the busiest ones last.
    pub fn new(cores: &[usize], cores_per_node: usize, node_loads: &BTreeMap<NodeId, f64>) -> Self {
        let mut nodes: Vec<_> = node_loads.iter().collect();
        nodes.sort_by(|left, right| right.1.total_cmp(left.1));
        let mut core_loads: Vec<_> = cores.iter().map(|core| (0.0_f64, *core)).collect();
        let assign_cores = |(node, load): (&NodeId, &f64)| {
            core_loads.sort_by(|left, right| left.0.total_cmp(&right.0));
            let selected = &mut core_loads[..cores_per_node];
            selected.iter_mut().for_each(|(core_load, _)| *core_load += load);
            (*node, selected.iter().map(|(_, core)| *core).collect())
        };
        Self(nodes.into_iter().map(assign_cores).collect())
    }

    /// Moves every thread of the process `pid` to the cores of `node`. Later threads inherit them.
    pub fn pin_process(&self, node: NodeId, pid: u32) -> Result<()> {
        let Some(cores) = self.0.get(&node) else { return Ok(()) };
        let (mut core_set, mut pinned) = (CpuSet::new(), HashSet::new());
        cores.iter().for_each(|core| core_set.set(*core));
        // A thread can start another one before it is pinned. An exited process has no threads.
        loop {
            let tasks = Process::new(pid.cast_signed()).and_then(|process| process.tasks());
            let thread_ids = tasks.into_iter().flatten().flatten().map(|task| task.tid);
            let unpinned: Vec<_> =
                thread_ids.filter(|thread_id| pinned.insert(*thread_id)).collect();
            if unpinned.is_empty() {
                return Ok(());
            }
            for thread_id in unpinned {
                match sched_setaffinity(Pid::from_raw(thread_id), &core_set) {
                    Ok(()) | Err(Errno::SRCH) => {}
                    Err(error) => return Err(error.into()),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_cores_only_if_they_are_too_few_and_never_among_the_busiest_nodes() {
        let node_loads = (1..).map(NodeId).zip([1.0, 9.0, 2.0, 8.0]).collect();
        let assign_cores = |cores: &[usize]| {
            Vec::from_iter(CoreAssignment::new(cores, 2, &node_loads).0.into_values())
        };
        assert_eq!(assign_cores(&[0, 1, 2, 3, 4, 5, 6, 7]), [[6, 7], [0, 1], [4, 5], [2, 3]]);
        assert_eq!(assign_cores(&[2, 3, 4, 5, 6, 7]), [[6, 7], [2, 3], [6, 7], [4, 5]]);
    }
}
