//! Runs items through three stages, of which only the middle one is sequential.
//!
//! The calling thread runs that stage, and the worker threads run the other two meanwhile. No barrier separates the
//! stages, so a worker that loses its core delays the others only once they have nothing else to do.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use parking_lot::Mutex;

use crate::parallel::{fill_results, find_pool};

/// Maximum number of items that are prepared before their turn. It bounds their memory.
const MAX_PREPARED_COUNT: usize = 16;
/// With this many prepared items, finishing comes first, so that little of it is left at the end.
const SUFFICIENT_PREPARED_COUNT: usize = 8;
/// With this many items to finish, none is prepared. It bounds their memory while the workers get no core.
const MAX_FINISHING_COUNT: usize = 8;

enum StageTask<'a, T, P, E, R> {
    Prepare(T, SyncSender<P>),
    Finish(usize, E, &'a mut Option<R>),
}

struct Queues<'a, T, P, E, R> {
    preparing: VecDeque<StageTask<'a, T, P, E, R>>,
    finishing: VecDeque<StageTask<'a, T, P, E, R>>,
    /// Number of items whose preparation has begun, and whose execution has not ended.
    prepared_count: usize,
}

impl<'a, T, P, E, R> Queues<'a, T, P, E, R> {
    fn take_task(&mut self) -> Option<StageTask<'a, T, P, E, R>> {
        let max_count = match self.finishing.len() {
            0 => MAX_PREPARED_COUNT,
            1..MAX_FINISHING_COUNT => SUFFICIENT_PREPARED_COUNT,
            _ => 0,
        };
        let task = self.preparing.pop_front_if(|_| self.prepared_count < max_count);
        self.prepared_count += usize::from(task.is_some());
        task.or_else(|| self.finishing.pop_front())
    }
}

/// Returns `finish(index, execute(prepare(item)))` for each of `items`, which cover `work_count` transactions. It calls
/// `execute` in their order.
pub(crate) fn run_pipeline<T: Send, P: Send, E: Send, R: Send>(
    items: Vec<T>,
    work_count: usize,
    prepare: impl Fn(T) -> P + Sync,
    mut execute: impl FnMut(P) -> E,
    finish: impl Fn(usize, E) -> R + Sync,
) -> Vec<R> {
    let Some(pool) = find_pool(work_count) else {
        return items.into_iter().enumerate().map(|(index, item)| finish(index, execute(prepare(item)))).collect();
    };
    let item_count = items.len();
    fill_results(item_count, |results| {
        let create_task = |item| {
            let (sender, receiver) = sync_channel(1);
            (StageTask::Prepare(item, sender), receiver)
        };
        let (preparing, receivers): (_, Vec<Receiver<P>>) = items.into_iter().map(create_task).unzip();
        let queues = Mutex::new(Queues { preparing, finishing: VecDeque::new(), prepared_count: 0 });
        let run_next_task = || {
            let task = queues.lock().take_task();
            let has_task = task.is_some();
            match task {
                // The receiver is gone only if the calling thread has panicked.
                Some(StageTask::Prepare(item, sender)) => _ = sender.send(prepare(item)),
                Some(StageTask::Finish(index, executed, result)) => *result = Some(finish(index, executed)),
                None => {}
            }
            has_task
        };
        let drain_queues = || while run_next_task() {};
        pool.run_with_helpers(&drain_queues, |helpers| {
            helpers.request_calls(item_count.saturating_sub(1));
            for (index, (receiver, result)) in receivers.into_iter().zip(results).enumerate() {
                let prepared = loop {
                    match receiver.try_recv() {
                        Ok(prepared) => break prepared,
                        Err(_) if run_next_task() => {}
                        // The earlier items are executed, so the limit has not kept this one's preparation from starting.
                        Err(_) => break receiver.recv().expect("the preparation has panicked"),
                    }
                };
                let executed = execute(prepared);
                let mut queues = queues.lock();
                queues.prepared_count -= 1;
                queues.finishing.push_back(StageTask::Finish(index, executed, result));
                let new_task_count = 1 + usize::from(!queues.preparing.is_empty());
                drop(queues);
                // The calling thread is free for the last task, so that needs no worker.
                helpers.request_calls(if index + 1 < item_count { new_task_count } else { 0 });
            }
            drain_queues();
        });
    })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;

    use super::*;

    #[test]
    fn items_are_executed_in_order_and_few_are_prepared_early() {
        for (item_count, work_count) in [(0, usize::MAX), (1, usize::MAX), (500, usize::MAX), (500, 0)] {
            let executed_count = AtomicUsize::new(0);
            let prepare = |item: usize| {
                assert!(item < executed_count.load(SeqCst) + MAX_PREPARED_COUNT, "item {item}");
                2 * item
            };
            let execute = |prepared| {
                // The workers get ahead meanwhile.
                std::thread::yield_now();
                (prepared, executed_count.fetch_add(1, SeqCst))
            };
            let results =
                run_pipeline(Vec::from_iter(0..item_count), work_count, prepare, execute, |index, it| (index, it));
            assert_eq!(results, Vec::from_iter((0..item_count).map(|index| (index, (2 * index, index)))));
        }
    }

    #[test]
    fn finishing_comes_first_once_enough_items_are_prepared_or_many_are_unfinished() {
        let cases = [(0, 15, Some(true)), (0, 16, None), (7, 7, Some(true)), (1, 8, Some(false)), (8, 0, Some(false))];
        for (finishing_count, prepared_count, expected_preparation) in cases {
            let mut results = vec![None::<()>; finishing_count];
            let mut queues = Queues::<(), (), (), ()> {
                preparing: [StageTask::Prepare((), sync_channel(1).0)].into(),
                finishing: results.iter_mut().map(|result| StageTask::Finish(0, (), result)).collect(),
                prepared_count,
            };
            let is_preparation = queues.take_task().map(|task| matches!(task, StageTask::Prepare(..)));
            assert_eq!(is_preparation, expected_preparation, "{finishing_count} to finish, {prepared_count} prepared");
        }
    }

    #[test]
    fn panic_of_a_preparation_reaches_the_caller() {
        for failing_item in 0..20 {
            let prepare = |item| assert_ne!(item, failing_item);
            let run = || run_pipeline(Vec::from_iter(0..20), usize::MAX, prepare, |()| (), |_, ()| ());
            assert!(std::panic::catch_unwind(run).is_err());
        }
    }
}
