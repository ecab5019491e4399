//! A batch has one timeout, within which a slow cluster finishes only some of its items.

use keymend_client::Error;

/// Returns the result of `execute_batch` for each of `items`. Repeats the retryable failures until
/// a round has no success.
pub async fn execute_in_rounds<I: Clone, T>(
    items: Vec<I>,
    execute_batch: impl AsyncFn(Vec<I>) -> Vec<Result<T, Error>>,
) -> Vec<Result<T, Error>> {
    let mut results = execute_batch(items.clone()).await;
    let mut has_progress = results.iter().any(Result::is_ok);
    loop {
        let is_retryable = |index: &usize| results[*index].as_ref().is_err_and(Error::is_retryable);
        let indexes: Vec<_> = (0..items.len()).filter(is_retryable).collect();
        if indexes.is_empty() || !has_progress {
            return results;
        }
        let round =
            execute_batch(indexes.iter().map(|index| items[*index].clone()).collect()).await;
        has_progress = round.iter().any(Result::is_ok);
        indexes.into_iter().zip(round).for_each(|(index, result)| results[index] = result);
    }
}

#[cfg(test)]
mod tests {
    use keymend_types::api::{ErrorCode, RequestError};

    use super::*;

    #[tokio::test]
    async fn slow_cluster_finishes_every_item_that_can_succeed() {
        // Each round completes its last 2 items, and item 0 never succeeds.
        let execute_batch = async |items: Vec<usize>| {
            let execute_item = |(index, item): (usize, &usize)| {
                let error = Error::Refused(RequestError::new(ErrorCode::Overloaded, ""));
                (index + 2 >= items.len() && *item > 0).then_some(*item).ok_or(error)
            };
            items.iter().enumerate().map(execute_item).collect()
        };
        let results = execute_in_rounds((0..6).collect(), execute_batch).await;
        let values: Vec<_> = results.into_iter().map(Result::ok).collect();
        assert_eq!(values, [None, Some(1), Some(2), Some(3), Some(4), Some(5)]);
    }
}
