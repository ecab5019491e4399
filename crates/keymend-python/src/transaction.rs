//! Whole transactions: the arguments and the result of `Client.sign_transaction`.

use keymend_wallet::{Account, Endpoint, Transaction, TransactionFormat};
use pyo3::prelude::*;

use crate::arguments::{extract_bytes, parse_text};
use crate::error::{convert_wallet_error, reject_input};

/// A `keymend.SignedTransaction`.
pub(crate) struct SignedTransaction(pub(crate) keymend_wallet::SignedTransaction);

impl<'py> IntoPyObject<'py> for SignedTransaction {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        let text = self.0.encode_text();
        let fields = (self.0.bytes, text, self.0.transaction_id, self.0.raw_transaction);
        py.import("keymend.transactions")?.call_method1("SignedTransaction", fields)
    }
}

pub(crate) fn parse_transaction(format: &str, content: &Bound<PyAny>) -> PyResult<Transaction> {
    let content = extract_bytes(format, content)?;
    let format: TransactionFormat = serde_json::from_value(format.into()).map_err(reject_input)?;
    Transaction::parse(format, &content).map_err(convert_wallet_error)
}

pub(crate) fn parse_accounts(accounts: &Bound<PyAny>) -> PyResult<Vec<Account>> {
    accounts.try_iter()?.map(|account| parse_text("account", &account?)).collect()
}

pub(crate) fn parse_cosigner_urls(urls: &Bound<PyAny>) -> PyResult<Vec<Endpoint>> {
    urls.try_iter()?.map(|url| parse_text("cosigner_urls", &url?)).collect()
}
