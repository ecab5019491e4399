//! How the jobs of [`crate::import`], [`crate::backup`] and [`crate::audit`] report.
//!
//! Their errors name the file or key concerned. An error that is not one of the input can be
//! downcast to [`crate::Error`], [`crate::Refusal`] or [`keymend_client::Error`].

/// Takes the number of items that a stage has newly finished. The stage ends when this is dropped.
pub type Progress = Box<dyn Fn(usize) + Send + Sync>;

/// Receives the events of a job while it runs.
pub trait Observer: Sync {
    /// Announces a stage with `item_count` items, if that is known.
    fn start_stage(&self, label: &'static str, item_count: Option<usize>) -> Progress;

    /// Reports something that an operator must review, although the job continues.
    fn report_warning(&self, text: &str);

    /// Explains what the job does.
    fn report_note(&self, text: &str);
}

/// What a job has done, even if it has failed for some keys.
#[must_use = "`result` can be an error"]
pub struct Outcome<T> {
    /// The work that was done.
    pub report: T,
    /// Fails unless the job is complete.
    pub result: anyhow::Result<()>,
}
