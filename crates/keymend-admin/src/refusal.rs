//! The reasons for which a change is refused.

use std::collections::BTreeSet;
use std::fmt;

use const_hex::encode;
use keymend_crypto::identity::PublicKey;
use keymend_types::cluster::{ChangeError, KeyRisk, PolicyScope};
use keymend_types::{
    ChangeDigest, ClusterId, ImportId, KeyId, Namespace, NodeId, VERSION, Version,
};

use crate::description::{describe_risk, describe_scope};
use crate::risk::ShareRisk;
use crate::text::{format_list, format_timestamp};

/// Unlike `cluster sync`, that command succeeds while a node is down.
pub const UPDATE_HINT: &str =
    "update the cluster file with `keymend cluster status`, or copy a newer one";

/// A check that a change has failed. Each message names the remedy in terms of the CLI.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the message documents each variant")]
pub enum Refusal {
    // A check of an import, a backup or an audit log.
    #[error("{0}")]
    Job(String),

    // The encoding, the approvals and the expiry.
    #[error(transparent)]
    InvalidChange(#[from] ChangeError),
    #[error("a genesis change creates a cluster and takes no approvals")]
    Genesis,
    #[error("the change belongs to cluster_id {actual}, not {expected}")]
    WrongCluster { actual: ClusterId, expected: ClusterId },
    #[error("the change has {length} bytes; the limit is {limit}, so split it")]
    TooLong { length: usize, limit: usize },
    #[error("the proposal expired at {}", format_timestamp(*expires_at_ms))]
    Expired { expires_at_ms: u64 },
    #[error("the change needs keymend {version} or later; this command is {}", *VERSION)]
    LaterRelease { version: Version },
    #[error(
        "the change needs keymend {min_version}, and nodes {} run an earlier release; upgrade \
         them, or use the `keymend` command of their release",
        format_list(node_ids)
    )]
    OldNodes { min_version: Version, node_ids: Vec<NodeId> },
    #[error(
        "the change needs keymend {min_version} on every node, which would end the rollback to \
         {cluster_version}; run `keymend cluster finalize-upgrade` first"
    )]
    UnfinalizedUpgrade { min_version: Version, cluster_version: Version },
    #[error("the cluster version is already {version}")]
    FinalizedUpgrade { version: Version },
    #[error(
        "nodes {} have not reported their release, and an earlier one would stop serving; start, \
         replace or remove them",
        format_list(node_ids)
    )]
    UnknownReleases { node_ids: Vec<NodeId> },
    #[error(
        "the proposal and the cluster file disagree on the history of {subject}; {UPDATE_HINT}. \
         If that does not help, propose the change again"
    )]
    StaleProposal { subject: String },

    // Changes that an outdated state makes unsafe.
    #[error(
        "--offline cannot ask the nodes whether node_id {node_id} is in use, so its approval or \
         removal needs --accept-key-loss"
    )]
    OfflineNodeChange { node_id: NodeId },
    #[error(
        "--offline cannot ask the nodes for a later disabling, so it enables no key and schedules \
         no destruction; pass --propose, and submit the proposal without --offline"
    )]
    OfflineEnabling,
    #[error(
        "--offline cannot ask the nodes whether the client {name:?} is revoked, so it changes no \
         permissions; pass --propose, and submit the proposal without --offline"
    )]
    OfflinePermissionChange { name: String },
    #[error("only {answer_count} of {node_count} nodes answer, and the others may have {missing}")]
    NoMajority { answer_count: usize, node_count: usize, missing: MissingKnowledge },
    #[error(
        "nodes {} do not answer, and may know another host with node_id {node_id}, which this \
         approval would fence. Start or replace them, or initialize a blank host with `keymend \
         node init --derive-id` and add it under the ID that this prints, or pass --accept-key-loss",
        format_list(silent_voters)
    )]
    PossibleNodeIdReuse { node_id: NodeId, silent_voters: Vec<NodeId> },
    #[error(
        "the cluster file has changes that no reachable node has, and that were not delivered. \
         {reasons}. If they were abandoned, run `keymend cluster sync --discard-withheld`. If the \
         nodes lost them in a restore, remove each cause and repeat `keymend cluster sync`, or start \
         the nodes with this file, which completes its destructions and fences every incarnation that \
         it replaces"
    )]
    WithheldChanges { reasons: String },
    #[error(
        "nothing was discarded: the nodes lack the committed change {change}, which needs the \
         certificates of the withheld entries. {reasons}. Remove each cause and run `keymend \
         cluster sync`, or start the nodes with this file, which completes its destructions and \
         fences every incarnation that it replaces. To abandon that change, continue with a \
         cluster file from before these entries"
    )]
    RequiredCertificate { change: ChangeDigest, reasons: String },

    // The log.
    #[error(
        "an interrupted command has left the entry {entry}, which comes first and now fails its \
         checks: {reason}. Remove the cause and repeat this command, or abandon that entry with \
         `keymend cluster override-lock {entry}`. If it has a destruction that was cancelled since, \
         do not repeat `keymend key destroy`: abandon the entry"
    )]
    FailedLock { entry: ChangeDigest, reason: String, destroyed_keys: Vec<KeyId> },
    #[error(
        "the nodes have the change {digest} of the same subject, which its approvers did not know"
    )]
    ConcurrentChange { digest: ChangeDigest },
    #[error("it follows the policy of change {policy}, which is withheld")]
    WithheldPolicy { policy: ChangeDigest },
    #[error(
        "it destroys key_id {}, so only `keymend key destroy` completes it. A newer cluster file can \
         have its cancellation, so synchronize those first",
        format_list(key_ids)
    )]
    UnrequestedDestruction { key_ids: Vec<KeyId> },
    #[error(
        "it makes key_id {} destroyed, and the nodes lack a rotation. A newer cluster file can have \
         the cancellation, so synchronize those first. Otherwise repeat `keymend key destroy` as the \
         new operators, with all such keys in one command, which also delivers the rotation. To keep \
         such a key, stop one of its holders before that, and run `keymend key enable` afterwards",
        format_list(key_ids)
    )]
    RotatedDestruction { key_ids: Vec<KeyId> },
    #[error(
        "it destroys key_id {}, whose cancellation is withheld or follows a withheld change. Do not \
         destroy that key: both are delivered once the cause of the other changes is removed. \
         If no other change is withheld and the nodes lack a rotation, run `keymend cluster sync` \
         with the --operator-key of a retired operator, and then repeat `keymend key enable`",
        format_list(key_ids)
    )]
    CancelledDestruction { key_ids: Vec<KeyId> },
    #[error("the operators have abandoned the entry {entry} with `keymend cluster override-lock`")]
    OverriddenEntry { entry: ChangeDigest },
    #[error(
        "a later grant outranks this restriction until the log has an entry; run `keymend cluster \
         sync --operator-key FILE`, or make the restriction again without --offline"
    )]
    OutrankedRestriction,
    #[error(
        "a rotation is never forced; force the replacements first, until a quorum of nodes serves"
    )]
    ForcedRotation,
    #[error("no node has stored the change. Node {node_id} refuses it: {reason:?}")]
    RefusedByNodes { node_id: NodeId, reason: String },

    // Nodes.
    #[error("{}", describe_fencing_refusal(risk, accepted.as_deref(), merging_nodes))]
    KeyLoss { risk: Box<FencingRisk>, accepted: Option<Box<KeyRisk>>, merging_nodes: Vec<NodeId> },
    #[error(
        "the fencings {} were announced in the last 2 minutes, and count too; repeat this one \
         after their recoveries: {refusal}",
        format_list(digests)
    )]
    ConcurrentFencings { digests: Vec<ChangeDigest>, refusal: Box<Refusal> },
    #[error(
        "the approved incarnation of node_id {node_id} still answers; check the ID, and stop that \
         node or pass --fence-running to the command that submits its replacement"
    )]
    RunningNode { node_id: NodeId },
    #[error(
        "no blank host waits as node_id {node_id} at {api_address:?}; check the ID and the \
         address, and start the host. --skip-host-check fences the node without one"
    )]
    AbsentHost { node_id: NodeId, api_address: String },
    // The message shows no digit of the host's key, which only its console authenticates.
    #[error(
        "the approval of node_id {node_id} contradicts the host at {address:?}, which waits as \
         node_id {host_node_id} with {} public key; read the node ID and the key on the host's \
         console again",
        if *has_same_key { "this" } else { "another" }
    )]
    ContradictingHost { node_id: NodeId, address: String, host_node_id: NodeId, has_same_key: bool },
    #[error(
        "the public key {} was already approved as incarnation {number} of node {node_id}",
        encode(public_key.0)
    )]
    ReusedNodeKey { public_key: PublicKey, number: u64, node_id: NodeId },
    #[error("the removed node {node_id} can return only with a new key")]
    RemovedNode { node_id: NodeId },
    #[error("node {node_id} has restarted since the proposal; run `keymend node confirm` again")]
    RestartedNode { node_id: NodeId },

    // Layouts.
    #[error("node {node_id} is still in layout {layout_number}")]
    NodeInLayout { node_id: NodeId, layout_number: u32 },
    #[error("node {node_id} holds {key_count} keys that await a move")]
    RemainingShares { node_id: NodeId, key_count: usize },
    #[error("layout {layout_number} may still contain keys: {}", format_list(blockers))]
    LayoutHasKeys { layout_number: u32, blockers: Vec<String> },
    #[error("the layouts have changed since the proposal; run `keymend layout retire` again")]
    StaleRetirement,

    // Key statuses.
    #[error("key {key_id} is destroyed")]
    DestroyedKey { key_id: KeyId },
    #[error(
        "key {key_id} is destroyed, and only its holders know whether its shares remain; cancel that \
         without --offline. They erase nothing while one of them is stopped"
    )]
    OfflineCancellation { key_id: KeyId },
    #[error("key {key_id} needs `keymend key schedule-destruction` first")]
    UnscheduledDestruction { key_id: KeyId },
    #[error("the waiting period of key {key_id} ends at {}", format_timestamp(*not_before_ms))]
    EarlyDestruction { key_id: KeyId, not_before_ms: u64 },
    #[error(
        "the waiting period of key {key_id} ends at {}, while its schedule can still be a \
         proposal; run `keymend key schedule-destruction` again",
        format_timestamp(*not_before_ms)
    )]
    EarlySchedule { key_id: KeyId, not_before_ms: u64 },
    #[error(
        "the schedule expired at {}, and the nodes' clocks show {}; check the clock of its \
         proposer and of this machine",
        format_timestamp(*expires_at_ms),
        format_timestamp(*node_time_ms)
    )]
    ExpiredSchedule { expires_at_ms: u64, node_time_ms: u64 },
    #[error("no node reports its clock, which a schedule needs")]
    UnknownNodeTime,

    // Clients, policies and operator names.
    #[error(
        "the client {name:?} expired at {}; pass --valid-for or --no-expiry",
        format_timestamp(*expires_at_ms)
    )]
    ExpiredClient { name: String, expires_at_ms: u64 },
    #[error("the public key of the client {name:?} is that of a co-signer")]
    ClientIsCosigner { name: String },
    #[error("the co-signer {} is the key of the client {name:?}", encode(public_key.0))]
    CosignerIsClient { public_key: PublicKey, name: String },
    #[error(
        "the active client with the public key {} already has the name {name:?}; to replace its \
         key, use `keymend client rotate`",
        encode(public_key.0)
    )]
    DuplicateClientName { public_key: PublicKey, name: String },
    #[error(
        "the frozen client {key} ({name:?}) has a successor, but is not revoked and would sign \
         again; run `keymend client revoke {key}` first, or `keymend unfreeze {freeze}`",
        key = encode(public_key.0)
    )]
    RevivedClientKey { public_key: PublicKey, name: String, freeze: ChangeDigest },
    #[error(
        "the old key {} of the client {name:?} is frozen, and this rotation would let it sign \
         again after `unfreeze`; run `keymend client rotate` again, which revokes it",
        encode(public_key.0)
    )]
    FrozenClientKey { public_key: PublicKey, name: String },
    #[error("{} is not a current operator", encode(public_key.0))]
    UnknownOperator { public_key: PublicKey },
    #[error("the name {name:?} must belong to one operator, who has no other")]
    DuplicateOperatorName { name: String },

    // Rotations and adoptions.
    #[error("the rotation {current} has already replaced those operators")]
    ReplacedOperators { current: ChangeDigest },
    #[error("the rotation names the change {digest}, which the cluster file lacks; {UPDATE_HINT}")]
    UnknownCarriedChange { digest: ChangeDigest },
    #[error(
        "the rotation omits the changes {}, which were made after it was proposed; propose it again, \
         or pass --adoptions FILE to keep these changes valid",
        format_list(digests)
    )]
    OmittedChanges { digests: Vec<ChangeDigest> },
    #[error(
        "the adoption of change {digest} has {approval_count} approvals by the new operators and \
         needs {threshold}; each runs `keymend cluster sync` and then `keymend proposal approve` \
         with --adoptions"
    )]
    UnapprovedAdoption { digest: ChangeDigest, approval_count: usize, threshold: usize },
    #[error("the adoption of {digest} is not the first record")]
    MisplacedAdoption { digest: ChangeDigest },
    #[error("the records differ from those of the adopted change {digest}")]
    AlteredAdoption { digest: ChangeDigest },
    #[error(
        "fewer than 3 nodes report this schedule of key {key_id} as omitted, so its waiting \
         period may not have run; lift it, and run `keymend key schedule-destruction` again"
    )]
    UnreportedSchedule { key_id: KeyId },
    #[error(
        "a rotation omitted the changes {}, so the keys may be on other nodes than the layouts \
         say; adopt or lift these changes first",
        format_list(digests)
    )]
    UnresolvedOmissions { digests: BTreeSet<ChangeDigest> },

    // Imports, restores and recovery sets.
    #[error("a node or the layout has changed since the import was proposed; propose it again")]
    StaleImport,
    #[error("import_id {import_id} is not approved")]
    UnknownImport { import_id: ImportId },
    #[error("another restore has restricted {}; propose the restore again", describe_scope(*scope))]
    RepeatedCarryover { scope: PolicyScope },
    #[error("namespace {namespace} is no longer frozen; propose the restore again")]
    UnfrozenNamespace { namespace: Namespace },
    #[error("key {key_id} has got a status; propose the restore again")]
    NewKeyStatus { key_id: KeyId },
    #[error("a freeze or a policy has begun or ended since the proposal; propose the change again")]
    ChangedRestrictions,
    #[error("the recovery set has changed since this was proposed; propose it again")]
    StaleRecoverySet,
    #[error("{reason}")]
    InvalidRecoverySet { reason: String },

    // Changes that are stored, and have no effect.
    #[error(
        "change {digest} is NOT VALID, because the concurrent rotation {rotation} omits it; \
         repeat the command, or adopt the change"
    )]
    OmittedByRotation { digest: ChangeDigest, rotation: ChangeDigest },
    #[error(
        "change {digest} is stored, but a later, concurrent or omitted change overrides these of \
         its effects, which are NOT IN FORCE: {} See `keymend cluster history` and `keymend \
         cluster status`",
        format_list(effects)
    )]
    OverriddenChange { digest: ChangeDigest, effects: Vec<String> },
    #[error(
        "a rotation has omitted these changes of the cluster file. No reachable node has them, so \
         they are NOT IN FORCE:\n{}Run `keymend operator adopt DIGEST --from-file {path:?}` for \
         each, or delete them with `keymend cluster sync --discard-withheld`",
        descriptions.concat()
    )]
    DroppedChanges { descriptions: Vec<String>, path: std::path::PathBuf },
}

/// What the silent nodes may know, and a change could undo.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MissingKnowledge {
    /// A revocation of the client, or the removal of a permission.
    ClientRestriction,
    /// The disabling of a key.
    KeyRestriction,
    /// A layout in which an approved or removed node holds keys.
    NodeUsage,
    /// A layout with the number of the new one.
    Layout,
}

impl fmt::Display for MissingKnowledge {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::ClientRestriction => {
                "a restriction of this client; wait for a majority, or revoke the client and \
                 enroll another key"
            }
            Self::KeyRestriction => "a restriction of these keys; wait for a majority",
            Self::NodeUsage => {
                "a layout with keys on these node IDs; wait for a majority, or pass \
                 --accept-key-loss"
            }
            Self::Layout => {
                "a later layout; wait until a majority of all nodes answers, or a majority of \
                 those in the new layout serves, if necessary after `keymend node confirm`"
            }
        })
    }
}

/// T8: the consequence of fencing `node_ids`.
#[derive(Clone, Debug)]
pub struct FencingRisk {
    /// The fenced nodes.
    pub node_ids: BTreeSet<NodeId>,
    /// The keys that keep fewer than 3 shares, or the reason why they are unknown.
    pub keys: Result<ShareRisk, String>,
}

impl fmt::Display for FencingRisk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "fencing node {} ", format_list(&self.node_ids))?;
        match &self.keys {
            Ok(ShareRisk { summary, key_ids, .. }) => write!(
                formatter,
                "leaves {} keys with fewer than 3 shares on live nodes ({}): {}",
                key_ids.len(),
                format_list(key_ids),
                describe_risk(summary)
            ),
            Err(reason) => write!(formatter, "may leave keys with fewer than 3 shares; {reason}"),
        }
    }
}

fn describe_fencing_refusal(
    risk: &FencingRisk,
    accepted: Option<&KeyRisk>,
    merging_nodes: &[NodeId],
) -> String {
    let accepted = accepted
        .map(|limit| format!("; the approvers accepted only that {}", describe_risk(limit)));
    let remedy = if merging_nodes.is_empty() {
        "If that is impossible, propose the change with --accept-key-loss, and keep the old disks \
         for `keymend node salvage`"
            .into()
    } else {
        format!(
            "The shares of nodes {} do not count while they wait for a majority of their cell; if \
             none can start, run `keymend node confirm` first",
            format_list(merging_nodes)
        )
    };
    format!(
        "{risk}{}. First start every node whose disk or backup is readable, and let recoveries \
         complete. {remedy}",
        accepted.unwrap_or_default()
    )
}
