//! What the response to one HTTP request tells its caller about payments.

use std::io::Write;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use keymend_http::StopToken;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::history::{History, Payment};
use super::history_file::{HistoryFile, Reservation};

/// How long a response waits for its write after a stop signal. It must end before the server does.
const STOP_WRITE_TIMEOUT: Duration = Duration::from_millis(500);

/// Dropping it before [`Self::commit_response`] records that the caller has disconnected.
#[derive(Default)]
pub(super) struct PendingResponse {
    transmissions: Mutex<Vec<Transmission>>,
    reservations: Mutex<Vec<Reservation>>,
}

pub(super) struct Transmission {
    pub(super) history: Arc<Mutex<History>>,
    pub(super) nonce: u64,
    pub(super) payment: Payment,
}

impl PendingResponse {
    pub(super) fn add_transmission(&self, transmission: Transmission) {
        self.transmissions.lock().push(transmission);
    }

    pub(super) fn add_reservation(&self, reservation: Reservation) {
        self.reservations.lock().push(reservation);
    }

    /// Must directly precede the response. The payments are sent, so a failed write only warns.
    pub(super) async fn commit_response(self, file: &HistoryFile, stop: &StopToken) {
        let reservations = mem::take(&mut *self.reservations.lock());
        let expire_write = async {
            stop.cancelled().await;
            sleep(STOP_WRITE_TIMEOUT).await;
            Err(anyhow!("the gateway stops, and the write has taken over {STOP_WRITE_TIMEOUT:?}"))
        };
        if !reservations.is_empty()
            && let Err(error) = tokio::select! {
                result = file.save_reservations(reservations) => result,
                result = expire_write => result,
            }
        {
            drop(writeln!(
                std::io::stderr(),
                "warning: cannot write the --history-file: {error}; a restart can reuse the nonce \
                 of a payment that the Ethereum node does not count yet"
            ));
        }
        self.transmissions.lock().clear();
    }
}

impl Drop for PendingResponse {
    fn drop(&mut self) {
        for Transmission { history, nonce, payment } in self.transmissions.get_mut() {
            history.lock().record_disconnect(*nonce, payment);
        }
    }
}
