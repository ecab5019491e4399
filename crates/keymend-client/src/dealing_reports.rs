//! What nodes say about their own ability to take part in a creation (D3, L2).
//!
//! A node's word excludes only itself, and a link only if both of its ends report it as down.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use keymend_types::NodeId;
use keymend_types::api::NodeStatus;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::connection::HttpRequest;
use crate::endpoint::Endpoint;
use crate::exchange::decode_response;
use crate::{Error, Result};

/// How long a report is used. A status that takes longer than this counts as one without a fault.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);

type PendingReport = Shared<BoxFuture<'static, Arc<Report>>>;

/// The latest report of each node, or the request for it.
#[derive(Default)]
pub(crate) struct DealingReports(Mutex<BTreeMap<NodeId, PendingReport>>);

pub(crate) struct Report {
    can_deal: bool,
    silent_peers: BTreeSet<NodeId>,
    expires_at: Instant,
}

/// The unexpired reports that can exclude a set of holders. Normally there are none.
pub(crate) struct Exclusions(BTreeMap<NodeId, Arc<Report>>);

impl DealingReports {
    /// Requests a report unless `endpoint` has an unexpired one. The result need not be awaited.
    pub(crate) fn request_report(&self, endpoint: &Arc<Endpoint>) -> PendingReport {
        let mut reports = self.0.lock();
        let is_usable = |pending: &&PendingReport| {
            pending.peek().is_none_or(|report| Instant::now() < report.expires_at)
        };
        reports.get(&endpoint.node_id).filter(is_usable).cloned().unwrap_or_else(|| {
            let pending = fetch_report(endpoint.clone()).boxed().shared();
            tokio::spawn(pending.clone());
            reports.insert(endpoint.node_id, pending.clone());
            pending
        })
    }

    pub(crate) fn get_exclusions(&self) -> Exclusions {
        let (reports, now) = (self.0.lock(), Instant::now());
        let select_report = |(node_id, pending): (&NodeId, &PendingReport)| {
            let report = pending.peek().filter(|report| now < report.expires_at)?;
            let has_fault = !report.can_deal || !report.silent_peers.is_empty();
            has_fault.then(|| (*node_id, report.clone()))
        };
        Exclusions(reports.iter().filter_map(select_report).collect())
    }
}

impl Exclusions {
    /// Uses `reports` even if some have expired while the others arrived.
    pub(crate) fn from_reports(reports: impl IntoIterator<Item = (NodeId, Arc<Report>)>) -> Self {
        Self(reports.into_iter().collect())
    }

    pub(crate) fn can_deal(&self, node_id: NodeId) -> bool {
        self.0.get(&node_id).is_none_or(|report| report.can_deal)
    }

    /// A creation needs all 5 `holders` and all 10 links among them.
    pub(crate) fn check_holders(&self, holders: &[NodeId]) -> Result<()> {
        let reports_silence = |node_id: NodeId, peer: NodeId| {
            self.0.get(&node_id).is_some_and(|report| report.silent_peers.contains(&peer))
        };
        holders.iter().try_for_each(|&node_id| {
            let is_cut = |peer: &&NodeId| {
                reports_silence(node_id, **peer) && reports_silence(**peer, node_id)
            };
            match holders.iter().find(is_cut) {
                _ if !self.can_deal(node_id) => Err(Error::CannotDeal(node_id)),
                Some(&peer) => Err(Error::LinkDown(node_id, peer)),
                None => Ok(()),
            }
        })
    }
}

async fn fetch_report(endpoint: Arc<Endpoint>) -> Arc<Report> {
    let request = endpoint.send_request(HttpRequest::from_path("/v1/status"));
    let response = timeout(REPORT_LIFETIME, request).await.ok().and_then(Result::ok);
    let status = response.and_then(|response| decode_response::<NodeStatus>(&response).ok());
    let peers = status.iter().flat_map(|status| &status.peers);
    Arc::new(Report {
        can_deal: status.as_ref().is_none_or(NodeStatus::can_deal),
        silent_peers: peers.filter(|peer| !peer.is_responsive).map(|peer| peer.node_id).collect(),
        expires_at: Instant::now() + REPORT_LIFETIME,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_exclusions(reports: &[(u32, bool, &[u32])]) -> Exclusions {
        let build_report = |(node_id, can_deal, peers): &(u32, bool, &[u32])| {
            let silent_peers = peers.iter().copied().map(NodeId).collect();
            let report = Report { can_deal: *can_deal, silent_peers, expires_at: Instant::now() };
            (NodeId(*node_id), Arc::new(report))
        };
        Exclusions(reports.iter().map(build_report).collect())
    }

    /// L2
    #[test]
    fn excludes_no_holder_on_the_word_of_another_node() {
        let holders = [1, 2, 3, 4, 5].map(NodeId);
        let check_reports = |reports| build_exclusions(reports).check_holders(&holders);
        assert_eq!(check_reports(&[(1, true, &[2, 3, 4, 5]), (6, false, &[1, 2])]), Ok(()));
        assert_eq!(check_reports(&[(1, true, &[6]), (6, true, &[1])]), Ok(()));
        assert_eq!(check_reports(&[(3, false, &[])]), Err(Error::CannotDeal(NodeId(3))));
        assert_eq!(
            check_reports(&[(1, true, &[2]), (2, true, &[1])]),
            Err(Error::LinkDown(NodeId(1), NodeId(2)))
        );
    }
}
