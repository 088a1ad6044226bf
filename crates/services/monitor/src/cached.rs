//! Keeps an answer for a moment, so that however many ask, the cluster is asked at a bounded rate.

use std::time::{Duration, Instant};

use tokio::sync::Mutex;

pub struct Cached<T>(Mutex<Option<(Instant, T)>>);

impl<T> Default for Cached<T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<T: Clone> Cached<T> {
    pub async fn get(&self, life: Duration, fresh: impl Future<Output = T>) -> T {
        let mut kept = self.0.lock().await;
        if let Some((_, answer)) = kept.as_ref().filter(|(made, _)| made.elapsed() < life) {
            return answer.clone();
        }
        let answer = fresh.await;
        *kept = Some((Instant::now(), answer.clone()));
        answer
    }
}
