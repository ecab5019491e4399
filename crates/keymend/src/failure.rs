//! Exit codes, and the classification of errors.

use std::process::{self, ExitCode};
use std::time::Duration;
use std::{io, thread};

use keymend_admin::{Error as AdminError, Refusal};
use keymend_node::NodeError;
use keymend_protocol::api::ErrorCode;
use keymend_testbed::TestbedError;
use keymend_types::cluster::{ChangeError, CommitError};
use keymend_types::redact_secrets;
use keymend_wallet::Error as WalletError;
use serde_json::json;

use crate::output::{Output, print_diagnostic};

/// How long a blocked standard error may delay the exit of a node, which its supervisor awaits.
const NODE_EXIT_TIMEOUT: Duration = Duration::from_secs(1);

pub const EXIT_CODE_HELP: &str = "\
Exit codes:
  0    success
  1    the cluster refused the request, or a check failed
  2    an argument, a file or the environment is invalid
  3    the cluster is unavailable; the same command can succeed later
  4    only a part of the work succeeded
  5    this node is fenced and must not be restarted
  130  interrupted";

/// An error that determines its own exit code. Unclassified errors are invalid input.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}")]
    Incomplete(String),
    #[error("interrupted")]
    Interrupted,
}

#[derive(Clone, Copy, serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum Class {
    Refused = 1,
    InvalidInput = 2,
    Unavailable = 3,
    Incomplete = 4,
    Fenced = 5,
    Interrupted = 130,
}

/// Prints `error` on standard error and returns its exit code.
pub fn report_error(error: &anyhow::Error, output: Output) -> ExitCode {
    if error
        .downcast_ref::<io::Error>()
        .is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
    {
        return ExitCode::from(Class::Interrupted as u8);
    }
    let class = classify_error(error);
    if error.is::<NodeError>() {
        let _ = thread::Builder::new().spawn(move || {
            thread::sleep(NODE_EXIT_TIMEOUT);
            process::exit(class as i32)
        });
    }
    let mut message = format!("{error:#}");
    if error.chain().any(may_quote_secret) {
        message = redact_secrets(&message);
    }
    if output.json {
        let code = find_client_error(error).and_then(keymend_client::Error::get_code);
        let mut fields = json!({ "class": class, "code": code, "message": message });
        if let Some(error) = error.downcast_ref::<WalletError>() {
            fields["code"] = error.get_code().into();
            if let WalletError::ApprovalPending { approval_id, .. } = error {
                fields["approval_id"] = approval_id.as_str().into();
            }
        }
        print_diagnostic(json!({ "error": fields }));
    } else {
        print_diagnostic(format_args!("error: {message}"));
    }
    ExitCode::from(class as u8)
}

/// A path that does not exist, or a value in a file of another type, can be a misplaced key.
fn may_quote_secret(cause: &(dyn std::error::Error + 'static)) -> bool {
    let kind = cause.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(io::ErrorKind::NotFound | io::ErrorKind::InvalidFilename))
        || cause.is::<serde_json::Error>()
}

/// Ends the process without running destructors.
pub fn exit_as_interrupted() -> ! {
    process::exit(Class::Interrupted as i32)
}

fn classify_error(error: &anyhow::Error) -> Class {
    if let Some(failure) = error.downcast_ref() {
        return match failure {
            Failure::Refused(_) => Class::Refused,
            Failure::Unavailable(_) => Class::Unavailable,
            Failure::Incomplete(_) => Class::Incomplete,
            Failure::Interrupted => Class::Interrupted,
        };
    }
    match error.downcast_ref() {
        Some(AdminError::Unavailable(_)) => return Class::Unavailable,
        Some(AdminError::Incomplete(_)) => return Class::Incomplete,
        Some(AdminError::NotCommitted { may_commit_later: true, .. }) => return Class::Incomplete,
        Some(AdminError::NotCommitted { error: CommitError::Refused { .. }, .. }) => {
            return Class::Refused;
        }
        Some(AdminError::NotCommitted { .. }) => return Class::Unavailable,
        Some(AdminError::Refused(refusal)) => return classify_refusal(refusal),
        _ => {}
    }
    match error.downcast_ref() {
        Some(WalletError::Denied(_)) => return Class::Refused,
        Some(error) if WalletError::is_retryable(error) => return Class::Unavailable,
        _ => {}
    }
    if let Some(refusal) = error.downcast_ref() {
        return classify_refusal(refusal);
    }
    match (find_client_error(error), error.downcast_ref(), error.downcast_ref()) {
        (Some(error), ..) if error.is_retryable() => Class::Unavailable,
        (Some(error), ..) if error.get_code() != Some(ErrorCode::InvalidRequest) => Class::Refused,
        (_, Some(NodeError::Fenced(_)), _) => Class::Fenced,
        (.., Some(TestbedError::NotReady { .. })) => Class::Unavailable,
        _ => Class::InvalidInput,
    }
}

fn classify_refusal(refusal: &Refusal) -> Class {
    match refusal {
        Refusal::Genesis
        | Refusal::WrongCluster { .. }
        | Refusal::LaterRelease { .. }
        | Refusal::InvalidChange(ChangeError::Malformed(_)) => Class::InvalidInput,
        Refusal::UnknownNodeTime => Class::Unavailable,
        _ => Class::Refused,
    }
}

fn find_client_error(error: &anyhow::Error) -> Option<&keymend_client::Error> {
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(TestbedError::Client(error)), _) | (_, Some(AdminError::Client(error))) => {
            Some(error)
        }
        _ => error.downcast_ref(),
    }
}
